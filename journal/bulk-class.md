# A lower class for bulk writes

## Problem

The [window](write-admission.md) lets a shard's backlog grow to 125 ms, and every payment commits behind it. At peak beside a pipelined load of 100-byte values,
the p99 of reads was 56 ms and that of debits 406 ms.

## Design

A leader limits the rate of bulk writes by the commit latency of its payments (`writepolicy.Pacer`).
