"""Debits a card through a gateway on the same host, with redis-py: debit.py PORT KEY AMOUNT REQUEST_ID"""

import sys
import time
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.exceptions import TryAgainError
from redis.retry import Retry

TIMEOUT_SECONDS = 20


def debit_card(client: Any, key: str, amount: int, request_id: str) -> tuple[bool, int]:
    """Applies at most once. After the outcome was unknown, repeat it with the same request_id, or send VOID."""
    wall_start, monotonic_start = time.time(), time.monotonic()  # The first can be set back, and the second omits a suspend.
    while True:
        try:
            approved, remaining = client.execute_command("DEBIT", key, amount, request_id)
            return approved == 1, remaining
        except redis.RedisError as error:
            if str(error).startswith(("NOKEY ", "BADVALUE ", "IDCONFLICT ")):  # The request ID remembers these.
                raise
            is_retryable = isinstance(error, TryAgainError | redis.ConnectionError) or str(error).startswith("UNCERTAIN ")
            time.sleep(0.05)
            if not is_retryable or max(time.time() - wall_start, time.monotonic() - monotonic_start) >= TIMEOUT_SECONDS:
                raise RuntimeError(f"outcome unknown: {error}") from error


if __name__ == "__main__":
    port, key, amount, request_id = sys.argv[1:]
    client = redis.Redis("127.0.0.1", int(port), socket_timeout=TIMEOUT_SECONDS, retry=Retry(NoBackoff(), 0))
    is_approved, remaining = debit_card(client, key, int(amount), request_id)
    print(f"approved: {is_approved}, remaining: {remaining}")
