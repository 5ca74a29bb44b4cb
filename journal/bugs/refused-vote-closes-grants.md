# Refused vote requests kept a shard from using its machine services

**Found by** the simulator, in seed 90038986, as needless wake-ups. A removed node had lost an election, had not learned of its removal, and repeated its vote request every E/200.

**Cause.** Each vote request closed the receiver's grant, so the leader never learned of one that was still open. Writes stayed correct, but took the slower path through the nodes.

**Fix.** A request keeps the grant if the promise refuses it, and the release that it carries is too old to end that promise. Its handler then neither votes nor adopts a term.

**Test.** `TestRefusedVoteRequestsKeepGrantsOpen` fails without the fix.
