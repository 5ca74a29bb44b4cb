# A firewall with a short idle timeout delays failovers and handovers

- **Found by** a model tester of the core, and reproduced by another.
- **Symptom.** An nftables rule dropped peer connections after 5 s without a packet. Followers answered reads 3.2 s after their leader was killed, or 0.8 s with `fast`. A handover among five nodes took 3.3 s.
  With a timeout of 20 s they answered at once, and the handover took 0.06 s. After the kill, lease reads resumed within one election timeout in both cases. Each figure is from one run.
- **Cause.** Connections between followers are idle, and their keep-alive interval was 15 s. A node notices the loss only when its data has been unacknowledged for 3 s, or half an election timeout if that is shorter.
- **Fix.** The interval is 1 s, the kernel's minimum, which a firewall's timeout must still exceed. With that change alone, a short partition reset idle connections, because `TCP_USER_TIMEOUT` also applies to probes.
  So that timeout is 15 s once all data is acknowledged, and short again from the next frame.
- **Rejected without a trial:** periodic ack frames. They wake both processes, and would hide a proxy that forwards in one direction only.
- **Tests.** `TestIdleConnectionIsProbedFrequently` and `TestIdleConnectionSurvivesLostProbesButNoLostFrame`. In the tester's script, with timeouts of 5 and 2 s and five runs each, the first read took under 0.01 s instead of 3.2 to 3.4 s.
- **Cost.** The 1,270 peer connections of 64 x 5 idle nodes carry 7,800 packets a second instead of 4,100. The nodes took 0.56, 0.64 and 0.55 cores against 0.48, 0.61 and 0.55 in alternating runs.
  Each end of a busy connection makes three more system calls a second. The cost under load was not measured.
