# Certificates that other TLS stacks accept

**Problem.** Three faults appeared only outside Go. `keytool -importcert` stores the first certificate of `ca.pem`, which is the old authority, so the documented rotation locked Java clients out.
Redisson verifies the resolved address of a node, and a load balancer has a name of its own, but a certificate had one name. .NET has no TLS 1.3 before Windows Server 2022.

| Rotation | Result |
|---|---|
| The new authority first in `ca.pem` | A client that imports it fails until the renewal |
| Also the old authority signed by the new one | Works, but that certificate is public. A leaked machine key would stay valid under the new authority, and revoking it is the reason to rotate |
| One file for each authority, and a note in the manual | Leaves the trap |
| **The new authority signed by the old one** | Renewed chains lead to both. Trust still ends where `ca.pem` drops the old authority |

New authorities therefore have no path length. Those of 0.3.0 have 0, which the JDK ignores in a trust anchor and Go enforces.

A renewal must keep the names that an operator gave, and must drop an address that the host no longer has. The certificate cannot tell them apart, so the names are also a line of text before its PEM block.
