# The capacity of the gateways

## Problem

After [the new scheduling](gateway-scheduling.md), four times peak had a read p99 of 0.55 s, and 16,000 TLS connections were served worse than by 0.5.0.
