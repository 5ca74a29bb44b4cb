"""Reads and debits card limits through gateways with redis-py."""

import time
from contextvars import ContextVar
from typing import Any, NamedTuple, cast

import redis
from redis.exceptions import RedisError, ResponseError, TryAgainError

if redis.VERSION < (7, 4):
    raise ImportError(f"redis-py is version {redis.__version__}, expected at least 7.4")

MIN_ATTEMPT_TIMEOUT_SECONDS = 0.5
# These two keep every attempt of a debit within the retention of its request ID.
MAX_CALL_DURATION_SECONDS = 30
CONNECTION_LIFETIME_MS = 25_000

ATTEMPT_DEADLINE: ContextVar[float] = ContextVar("attempt_deadline")


class Decision(NamedTuple):
    is_approved: bool
    remaining: int


class UnknownOutcomeError(Exception):
    """The debit may have been applied. Repeating its request ID returns the outcome."""


def get_remaining_seconds() -> float:
    remaining_seconds = ATTEMPT_DEADLINE.get() - time.monotonic()
    if remaining_seconds <= 0:
        raise redis.TimeoutError("the timeout of the attempt has passed")
    return remaining_seconds


class AttemptConnection(redis.Connection):
    """Applies one deadline to the dial, each reply of the handshake, and the command."""

    def connect(self) -> None:
        self.socket_connect_timeout = get_remaining_seconds()
        super().connect()  # type: ignore[no-untyped-call]

    def read_response(self, *arguments: Any, **options: Any) -> Any:
        if not self.can_read(get_remaining_seconds()):  # type: ignore[no-untyped-call]
            raise redis.TimeoutError("no reply within the timeout of the attempt")
        return super().read_response(*arguments, **options)


class LimitStore:
    """Takes the addresses of one or more gateways, and the incarnation of the cluster file. Threads may share it."""

    def __init__(self, addresses: list[tuple[str, int]], incarnation: str | None = None) -> None:
        options: dict[str, Any] = {"socket_timeout": MIN_ATTEMPT_TIMEOUT_SECONDS, "decode_responses": True, "redis_connect_func": self._prepare_connection}
        self._pools = [redis.ConnectionPool(AttemptConnection, host=host, port=port, max_connections=10_000, **options) for host, port in addresses]
        self._incarnation = incarnation
        self._stated_incarnations: dict[tuple[str, int], str] = {}
        self._address_count = len(set(addresses))
        self._pool_index = 0
        self._is_closed = False

    def get(self, timeout_seconds: float, key: str) -> str | None:
        return cast("str | None", self._retry_command(timeout_seconds, "GET", key))

    def debit(self, timeout_seconds: float, key: str, amount: int, request_id: str) -> Decision:
        try:
            approved, remaining = self._retry_command(timeout_seconds, "DEBIT", key, amount, request_id)
        except RedisError as error:
            # Any other error, such as OOM, describes only the last attempt.
            if isinstance(error, redis.DataError) or str(error).startswith(("NOKEY ", "BADVALUE ", "IDCONFLICT ")):
                raise
            raise UnknownOutcomeError(f"outcome unknown: {error}") from error
        return Decision(approved == 1, remaining)

    def close(self) -> None:
        """Pending calls end with their present attempt."""
        self._is_closed = True
        for pool in self._pools:
            pool.disconnect(inuse_connections=False)

    def _prepare_connection(self, connection: Any) -> None:
        """CLIENT DEADLINE makes the gateway refuse a debit that the network has delayed."""
        try:
            connection.on_connect()
            connection.send_command("CLIENT", "INCARNATION")
            self._verify_gateway((connection.host, connection.port), connection.read_response())
            connection.send_command("CLIENT", "DEADLINE", 0)
            connection.send_command("CLIENT", "DEADLINE", connection.read_response() + CONNECTION_LIFETIME_MS)
            connection.read_response()
        except ResponseError as error:  # It is no answer to the caller's command, and may come from another server.
            raise redis.ConnectionError(f"the handshake failed: {error}") from error

    def _verify_gateway(self, address: tuple[str, int], actual: str) -> None:
        """Pins the incarnation of a majority of the addresses, or of half if the others were silent."""
        self._stated_incarnations[address] = actual
        stated = list(self._stated_incarnations.values())
        excess_count = 2 * stated.count(actual) - self._address_count
        if excess_count > 0 or (excess_count == 0 and set(stated) == {actual} and self._pool_index >= len(self._pools)):
            self._incarnation = self._incarnation or actual
        if actual != self._incarnation:
            raise redis.ConnectionError(f"the gateway has the incarnation {actual}, but the store has pinned {self._incarnation}")

    def _retry_command(self, timeout_seconds: float, *command: str | int) -> Any:
        """An attempt may take as long as all before it, so a slow reply is used too."""
        encoded = list(map(self._pools[0].get_encoder().encode, command))
        wall_start, monotonic_start = time.time(), time.monotonic()  # The first can be set back, and the second omits a suspend.
        timeout_seconds = min(timeout_seconds, MAX_CALL_DURATION_SECONDS)
        last_error: RedisError = redis.TimeoutError("the timeout has passed, or the store is closed")
        while (elapsed := max(time.time() - wall_start, time.monotonic() - monotonic_start)) < timeout_seconds and not self._is_closed:
            index = self._pool_index
            pool = self._pools[index % len(self._pools)]
            try:
                return attempt_command(pool, min(max(elapsed, MIN_ATTEMPT_TIMEOUT_SECONDS), timeout_seconds - elapsed), encoded)
            except RedisError as error:
                is_retryable = isinstance(error, TryAgainError) or str(error).startswith(("UNCERTAIN ", "max number of clients "))
                if isinstance(error, ResponseError) and not is_retryable:
                    raise
                # The end of the call can cut its last attempt short, which must not hide the cause.
                if not isinstance(error, redis.TimeoutError) or elapsed < MIN_ATTEMPT_TIMEOUT_SECONDS:
                    last_error = error
                self._pool_index = max(self._pool_index, index + 1)
                pool.disconnect(inuse_connections=False)
            time.sleep(min(elapsed, 0.05))
        raise last_error


def attempt_command(pool: redis.ConnectionPool, timeout_seconds: float, command: list[bytes]) -> Any:
    ATTEMPT_DEADLINE.set(time.monotonic() + timeout_seconds)
    connection: Any = pool.get_connection()
    try:
        connection.send_command(*command)
        return connection.read_response()
    except BaseException:
        connection.disconnect()  # A late reply must not reach another call.
        raise
    finally:
        pool.release(connection)
