"""Reads and debits card limits through failovers with redis-py."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import Any, NamedTuple

import redis
from redis.cluster import ClusterNode, LoadBalancingStrategy, RedisCluster
from redis.exceptions import ClusterError, RedisClusterException, RedisError, ResponseError, TryAgainError

if redis.VERSION < (7, 4):
    raise ImportError(f"redis-py is version {redis.__version__}, expected at least 7.4: some older ones never leave a failed leader")

# Exceeds the cluster's request_timeout, so it expires only if a node is silent or slow.
ATTEMPT_TIMEOUT_SECONDS = 2.0
# How long a read waits for a reply before it also asks a replica. Replicas confirm each read with a
# majority, so they are never stale, and they answer while a shard has no leader.
READ_HEDGE_DELAY_SECONDS = 0.2
# The delay after a failed attempt grows by RETRY_DELAY_STEP_SECONDS for each attempt, up to MAX_RETRY_DELAY_SECONDS.
RETRY_DELAY_STEP_SECONDS = 0.01
MAX_RETRY_DELAY_SECONDS = 0.1
# For each node and command. An attempt on a silent node holds its thread for ATTEMPT_TIMEOUT_SECONDS or longer.
MAX_THREAD_COUNT = 64
MIN_REFRESH_INTERVAL_SECONDS = 0.5


class Decision(NamedTuple):
    is_approved: bool
    remaining: int


class UnknownOutcomeError(TimeoutError):
    """The debit may have been applied. Repeating its request ID returns the outcome."""


def is_final_error(error: Exception) -> bool:
    is_retryable_reply = isinstance(error, (ClusterError, TryAgainError)) or str(error).startswith("UNCERTAIN ")
    return isinstance(error, ResponseError) and not is_retryable_reply


def retry_call(timeout_seconds: float, hedge_delay_seconds: float, start_attempt: Callable[[int], Future[Any]]) -> Any:
    """Repeats an idempotent attempt until it has a result. start_attempt takes the index of the attempt.

    An attempt that takes longer than hedge_delay_seconds continues beside the next one, so a slow reply is used too.
    """
    next_attempt_time = time.monotonic()
    deadline = next_attempt_time + timeout_seconds
    pending: set[Future[Any]] = set()
    attempt_count, newest, last_error = 0, None, None
    try:
        while (now := time.monotonic()) < deadline:
            if now >= next_attempt_time:
                newest = start_attempt(attempt_count)
                pending.add(newest)
                attempt_count, next_attempt_time = attempt_count + 1, now + hedge_delay_seconds
            wait_seconds = min(next_attempt_time, deadline) - now
            if not pending:
                time.sleep(wait_seconds)
            finished, pending = wait(pending, wait_seconds, FIRST_COMPLETED)
            for attempt in finished:
                try:
                    return attempt.result()
                except (RedisError, RedisClusterException) as error:
                    if is_final_error(error):
                        raise
                    last_error = error
            if newest in finished:
                next_attempt_time = time.monotonic() + min(attempt_count * RETRY_DELAY_STEP_SECONDS, MAX_RETRY_DELAY_SECONDS)
    finally:
        for attempt in pending:
            attempt.cancel()
    raise TimeoutError(f"no result within {timeout_seconds} s; last error: {last_error!r}") from last_error


def limit_refresh_rate(client: RedisCluster) -> None:
    """redis-py rebuilds its slot map after every failed attempt, which would starve the other threads of the GIL."""
    refresh_slot_map, lock, next_refresh_time = client.nodes_manager.initialize, threading.Lock(), 0.0

    def refresh_if_due(*arguments: Any, **options: Any) -> None:
        nonlocal next_refresh_time
        if time.monotonic() < next_refresh_time or not lock.acquire(blocking=False):
            return
        try:
            refresh_slot_map(*arguments, **options)
        finally:
            next_refresh_time = time.monotonic() + MIN_REFRESH_INTERVAL_SECONDS
            lock.release()

    client.nodes_manager.initialize = refresh_if_due


class LimitStore:
    """Each attempt has a connection to itself, so a read never waits for another thread's write.

    It also runs on a separate thread, because redis-py has timeouts only for single socket operations.
    """

    def __init__(self, addresses: list[tuple[str, int]]) -> None:
        """Takes the addresses of nodes on several machines."""
        self._client = RedisCluster(
            startup_nodes=[ClusterNode(host, port) for host, port in addresses],
            # Makes connections send READONLY. _start_attempt selects the node.
            load_balancing_strategy=LoadBalancingStrategy.ROUND_ROBIN,
            socket_timeout=ATTEMPT_TIMEOUT_SECONDS,
            socket_connect_timeout=ATTEMPT_TIMEOUT_SECONDS,
            # Otherwise the client replaces the addresses with those of the slot map.
            dynamic_startup_nodes=False,
            decode_responses=True,
        )
        limit_refresh_rate(self._client)
        # By default an attempt sends its command up to 16 times, long after the deadline.
        self._client.RedisClusterRequestTTL = 3
        # One for each node and command, so that a silent node or waiting debits exhaust only their own threads.
        self._executors: dict[tuple[str, str], ThreadPoolExecutor] = defaultdict(lambda: ThreadPoolExecutor(MAX_THREAD_COUNT))

    def get(self, timeout_seconds: float, key: str) -> str | None:
        return retry_call(timeout_seconds, READ_HEDGE_DELAY_SECONDS, lambda attempt_index: self._start_attempt(attempt_index, "GET", key))

    def debit(self, timeout_seconds: float, key: str, amount: int, request_id: str) -> Decision:
        """Subtracts amount at most once for each request_id. See UnknownOutcomeError."""
        try:
            approved, remaining = retry_call(timeout_seconds, ATTEMPT_TIMEOUT_SECONDS, lambda _: self._start_attempt(0, "DEBIT", key, amount, request_id))
        except (ResponseError, TimeoutError) as error:
            # Any other error, such as OOM, describes the last attempt alone, and an earlier one may have succeeded.
            if str(error).startswith(("NOKEY ", "IDCONFLICT ")):
                raise
            raise UnknownOutcomeError(f"outcome unknown: {error}") from error
        return Decision(approved == 1, remaining)

    def close(self) -> None:
        for executor in list(self._executors.values()):
            executor.shutdown(wait=False, cancel_futures=True)
        self._client.close()

    def _start_attempt(self, node_index: int, command: str, key: str, *arguments: str | int) -> Future[Any]:
        """node_index 0 is the leader of the key's shard. With target_nodes, redis-py does not retry after a timeout."""
        nodes = self._client.nodes_manager.slots_cache[self._client.keyslot(key)]
        node = nodes[node_index % len(nodes)]
        return self._executors[node.name, command].submit(self._client.execute_command, command, key, *arguments, target_nodes=node)
