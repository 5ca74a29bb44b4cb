"""Reads and debits card limits through failovers with redis-py."""

import time
from typing import Any, NamedTuple

import redis
from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import ClusterError, RedisClusterException, RedisError, ResponseError, TryAgainError

if redis.VERSION < (7, 4):
    raise ImportError(f"redis-py is version {redis.__version__}, expected at least 7.4: some older ones never leave a failed leader")

# Exceeds the cluster's request_timeout, so it expires only if a node is silent.
ATTEMPT_TIMEOUT_SECONDS = 2.0
RETRY_DELAY_SECONDS = 0.1


class Decision(NamedTuple):
    is_approved: bool
    remaining: int


class UnknownOutcomeError(TimeoutError):
    """The debit may have been applied. Repeating its request ID returns the outcome."""


def is_final_error(error: Exception) -> bool:
    is_retryable_reply = isinstance(error, (ClusterError, TryAgainError)) or str(error).startswith("UNCERTAIN ")
    return isinstance(error, ResponseError) and not is_retryable_reply


class LimitStore:
    """Each call has a connection to itself, so a read never waits for another thread's write."""

    def __init__(self, addresses: list[tuple[str, int]]) -> None:
        """Takes the addresses of nodes on several machines."""
        self._client = RedisCluster(
            startup_nodes=[ClusterNode(host, port) for host, port in addresses],
            socket_timeout=ATTEMPT_TIMEOUT_SECONDS,
            socket_connect_timeout=ATTEMPT_TIMEOUT_SECONDS,
            # Otherwise the client replaces the addresses with those of the slot map.
            dynamic_startup_nodes=False,
            decode_responses=True,
        )

    def get(self, timeout_seconds: float, key: str) -> str | None:
        return self._retry_command(timeout_seconds, "GET", key)

    def debit(self, timeout_seconds: float, key: str, amount: int, request_id: str) -> Decision:
        """Subtracts amount at most once for each request_id. See UnknownOutcomeError."""
        try:
            approved, remaining = self._retry_command(timeout_seconds, "DEBIT", key, amount, request_id)
        except (ResponseError, TimeoutError) as error:
            # Any other error, such as OOM, describes the last attempt alone, and an earlier one may have succeeded.
            if str(error).startswith(("NOKEY ", "IDCONFLICT ")):
                raise
            raise UnknownOutcomeError(f"outcome unknown: {error}") from error
        return Decision(approved == 1, remaining)

    def close(self) -> None:
        self._client.close()

    def _retry_command(self, timeout_seconds: float, *arguments: str | int) -> Any:
        deadline = time.monotonic() + timeout_seconds
        while True:
            try:
                return self._client.execute_command(*arguments)
            except (RedisError, RedisClusterException) as error:
                if is_final_error(error):
                    raise
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"no result within {timeout_seconds} s; last attempt: {error!r}") from error
            time.sleep(RETRY_DELAY_SECONDS)
