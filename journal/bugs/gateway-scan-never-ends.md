# A SCAN over two gateways never ended

Nodes never redirect `SCAN`. After a transfer, an event loop without other traffic kept scanning the former leader, while another used the new one. Each node restarted the other's cursor: 3,000 calls returned 192 of 3,000 keys.

A router now sends a read of its probe key with each batch of scans, and follows that redirect.
