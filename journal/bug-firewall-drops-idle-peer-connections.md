# A firewall with a short idle timeout delays failovers and handovers

- **Found by** a model tester of the core, and reproduced by another.
- **Symptom.** An nftables rule dropped peer connections after 5 s without a packet. Followers answered reads 3.2 s after their leader was killed, or 0.8 s with `fast`. A handover among five nodes took 3.3 s.
  With a timeout of 20 s they answered at once, and the handover took 0.06 s. After the kill, lease reads resumed within one election timeout in both cases. Each figure is from one run.
- **Cause.** Connections between followers are idle, and their keep-alive interval is 15 s. A node notices the loss only when its data has been unacknowledged for 3 s, or half an election timeout if that is shorter.
- **Open.** No fix was tried. A shorter interval would lower the limit, but each lost probe can close a healthy connection under the short timeouts of `fast`.
- **Test:** `firewall_drops_idle_peer_connections` in `test/knownissues`, which is expected to fail. A false suspicion on a busy host can renew the connection, so a run can miss it.
