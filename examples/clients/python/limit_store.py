"""Reads and debits card limits through failovers with redis-py.

It does not use RedisCluster, which in version 7.4.0 can give one thread the reply to another's command.
"""

import contextlib
import ipaddress
import logging
import math
import os
import random
import re
import socket
import struct
import threading
import time
from collections import OrderedDict
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from queue import SimpleQueue
from typing import Any, NamedTuple

import redis
from redis.connection import Encoder
from redis.crc import key_slot
from redis.exceptions import ClusterDownError, ClusterError, MovedError, RedisError, ResponseError, TryAgainError

if redis.VERSION < (7, 4):
    raise ImportError(f"redis-py is version {redis.__version__}, expected at least 7.4")

# How long a call waits for a node before it tries another connection to it. Exceeds the cluster's
# request_timeout, so it expires only if a node is silent or slow.
ATTEMPT_TIMEOUT_SECONDS = 2.0
# How long a call waits for a reply before it also asks another node. A follower confirms a read with a
# majority, so it is never stale, and redirects a debit to the leader.
HEDGE_DELAY_SECONDS = 0.2
# The delay after a failed attempt grows by RETRY_DELAY_STEP_SECONDS for each attempt, up to MAX_RETRY_DELAY_SECONDS.
RETRY_DELAY_STEP_SECONDS = 0.01
MAX_RETRY_DELAY_SECONDS = 0.1
# With WRITE_DEADLINE_SECONDS, this is less than the least request_id_retention, one minute, so no attempt
# executes after the ID of an earlier one has expired.
MAX_DEBIT_DURATION_SECONDS = 30.0
# A node refuses the debits of a connection that is older than WRITE_DEADLINE_SECONDS, so it is replaced after WRITER_LIFETIME_SECONDS.
WRITE_DEADLINE_SECONDS = 25
WRITER_LIFETIME_SECONDS = 20
# For the reads, or the writes, of each node. An attempt on a silent node holds its thread until its call has ended.
MAX_THREAD_COUNT = 64
# Up to MAX_THREAD_COUNT debits of a shard send attempts, or this many once it has answered none for HEDGE_DELAY_SECONDS.
MAX_STALLED_DEBIT_COUNT = 4
# For the whole store. Each thread can keep a socket open, and Python does not raise the usual limit of 1,024 descriptors.
MAX_IDLE_THREAD_COUNT = 512
# How long a lookup may take before connections use the result of an earlier one.
STALE_ADDRESS_DELAY_SECONDS = 0.1
# How long the result of a lookup is current.
ADDRESS_TTL_SECONDS = 2.0
SLOT_MAP_INTERVAL_SECONDS = 1.0
SLOT_MAP_TIMEOUT_SECONDS = 10.0

Address = tuple[str, int]


class Decision(NamedTuple):
    is_approved: bool
    remaining: int


class UnknownOutcomeError(TimeoutError):
    """The debit may have been applied. Repeating its request ID returns the outcome."""


class Attempt(NamedTuple):
    start_time: float
    is_redirected: bool
    future: Future[Any]


def encode_argument(value: str | bytes | int) -> bytes:
    """Raises redis.DataError for a type that redis-py cannot send. In an attempt, that error would be retried like a failover."""
    return bytes(Encoder("utf-8", "strict", decode_responses=False).encode(value))


def is_final_error(error: Exception) -> bool:
    is_retryable_reply = isinstance(error, (ClusterError, MovedError, TryAgainError)) or str(error).startswith(("UNCERTAIN ", "max number of clients "))
    return isinstance(error, ResponseError) and not is_retryable_reply


class Call:
    """The attempts of one idempotent command."""

    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._deadline, self._wall_deadline = time.monotonic() + timeout_seconds, time.time() + timeout_seconds
        self._has_returned = False
        self._last_attempts: dict[Address, Attempt] = {}
        self._pending: dict[Future[Any], Attempt] = {}

    def has_ended(self) -> bool:
        # The monotonic clock stops while the machine is suspended.
        return self._has_returned or time.monotonic() >= self._deadline or time.time() >= self._wall_deadline

    def run_attempts(self, list_nodes: Callable[[], list[Address]], start_attempt: Callable[[Address], Future[Any]]) -> Any:
        """Returns the first result, starting with the first of list_nodes.

        An attempt that takes longer than HEDGE_DELAY_SECONDS continues beside the next, so a slow reply is used too.
        """
        next_attempt_time = time.monotonic()
        attempt_count, newest, redirect, last_error = 0, None, None, None
        try:
            while not self.has_ended():
                if (now := time.monotonic()) >= next_attempt_time:
                    newest = None
                    if address := self._select_node([redirect] if redirect else list_nodes(), now):
                        newest = start_attempt(address)
                        self._last_attempts[address] = self._pending[newest] = Attempt(now, redirect is not None, newest)
                    attempt_count, next_attempt_time, redirect = attempt_count + 1, now + HEDGE_DELAY_SECONDS, None
                wait_seconds = max(min(next_attempt_time, self._deadline) - now, 0)
                if not self._pending:
                    time.sleep(wait_seconds)
                for future in wait(self._pending, wait_seconds, FIRST_COMPLETED).done:
                    attempt = self._pending.pop(future)
                    try:
                        return future.result()
                    except RedisError as error:
                        if is_final_error(error):
                            raise
                        last_error = error
                    # Two nodes may name each other, so no second redirect in a row is followed.
                    if isinstance(last_error, MovedError) and not attempt.is_redirected:
                        redirect = last_error.node_addr
                    if future is newest:
                        next_attempt_time = time.monotonic() + min(attempt_count * RETRY_DELAY_STEP_SECONDS, MAX_RETRY_DELAY_SECONDS)
        finally:
            self._has_returned = True
            for future in self._pending:
                future.cancel()
        raise TimeoutError(f"no result within {self._timeout_seconds} s; last error: {last_error}") from last_error

    def _select_node(self, addresses: list[Address], now: float) -> Address | None:
        """Returns the node that was asked least recently. Skips one whose reply may still come, so that a slow leader gets few duplicates."""
        start_times: dict[Address, float] = {}
        for address in addresses:
            if (last := self._last_attempts.get(address)) is None:
                return address
            if last.future not in self._pending or now - last.start_time > ATTEMPT_TIMEOUT_SECONDS:
                start_times[address] = last.start_time
        return min(start_times, key=start_times.__getitem__, default=None)


class HostResolver:
    """Keeps the last addresses of a host, so that connections open while name servers are slow or down."""

    def __init__(self, host: str) -> None:
        self._host, self._lock = host, threading.Lock()
        self._addresses: list[str] = []
        self._expiry_time = self._lookup_start_time = -math.inf
        self._lookup: Future[None] | None = None
        with contextlib.suppress(ValueError):
            self._addresses, self._expiry_time = [str(ipaddress.ip_address(host))], math.inf

    def resolve_host(self) -> tuple[list[str], bool]:
        """Returns the IP addresses, and whether they are stale, so that they may belong to another machine by now."""
        with self._lock:
            if (now := time.monotonic()) <= self._expiry_time:
                return self._addresses, False
            if (lookup := self._lookup) is None or lookup.done():
                lookup = Future()
                threading.Thread(target=self._run_lookup, args=(lookup,), daemon=True).start()
                self._lookup, self._lookup_start_time = lookup, now
        if self._addresses:
            wait([lookup], max(self._lookup_start_time + STALE_ADDRESS_DELAY_SECONDS - now, 0))
        else:
            lookup.result()
        with self._lock:
            return self._addresses, now > self._expiry_time

    def _run_lookup(self, lookup: Future[None]) -> None:
        try:
            addresses = [str(address[0]) for *_, address in socket.getaddrinfo(self._host, 0, type=socket.SOCK_STREAM)]
        except Exception as error:
            lookup.set_exception(error)
            return
        with self._lock:
            self._addresses, self._expiry_time = addresses, time.monotonic() + ADDRESS_TTL_SECONDS
        lookup.set_result(None)


class ResettingConnection(redis.Connection):
    """Discards unacknowledged data when it closes. Otherwise the kernel retransmits an abandoned debit for minutes."""

    expiry_time = math.inf
    has_stale_address = False

    def __init__(self, resolver: HostResolver, **options: Any) -> None:
        super().__init__(**options)
        self._resolver = resolver

    def _connect(self) -> socket.socket:
        addresses, self.has_stale_address = self._resolver.resolve_host()
        for address in addresses[:-1]:
            with contextlib.suppress(OSError):
                return self._connect_address(address)
        return self._connect_address(addresses[-1])

    def _connect_address(self, address: str) -> socket.socket:
        host, self.host = self.host, address
        try:
            connected = super()._connect()
        finally:
            self.host = host
        connected.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        return connected

    def disconnect(self, *arguments: Any, **options: Any) -> None:
        if self._sock is not None:
            self._sock.close()  # before redis-py's orderly shutdown
        super().disconnect(*arguments, **options)


def enable_follower_reads(connection: redis.Connection) -> None:
    connection.send_command("READONLY")
    connection.read_response()


def set_write_deadline(connection: ResettingConnection) -> None:
    """Makes the node refuse a debit that a proxy or a pause has delayed."""
    connection.expiry_time = time.monotonic() + WRITER_LIFETIME_SECONDS
    try:
        connection.send_command("CLIENT", "DEADLINE", 0)
        connection.send_command("CLIENT", "DEADLINE", connection.read_response() + 1000 * WRITE_DEADLINE_SECONDS)
        connection.read_response()
    except ResponseError as error:
        if "unknown subcommand" not in str(error):  # an earlier release lacks the command
            raise


def parse_identity(info: str) -> list[str]:
    return re.findall(r"(?m)^(?:cluster_id|origin_id):.*", info)


def prepare_connection(connection: ResettingConnection, is_reader: bool, expected_identity: list[str]) -> None:
    connection.on_connect()
    if connection.has_stale_address:
        connection.send_command("INFO", "cluster")
        if (identity := parse_identity(connection.read_response())) != expected_identity:
            raise redis.ConnectionError(f"the last known address of {connection.host} has the identity {identity}, expected {expected_identity}")
    if is_reader:
        enable_follower_reads(connection)
    else:
        set_write_deadline(connection)


class DaemonExecutor:
    """A ThreadPoolExecutor refuses all tasks once the main thread has returned, although the process may keep running."""

    def __init__(self) -> None:
        self._tasks: SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None] = SimpleQueue()
        self._lock, self._thread_count, self._unfinished_task_count = threading.Lock(), 0, 0

    def count_idle_threads(self) -> int:
        return max(self._thread_count - self._unfinished_task_count, 0)

    def needs_new_thread(self) -> bool:
        return self.count_idle_threads() == 0 and self._thread_count < MAX_THREAD_COUNT

    def submit_task(self, run_task: Callable[[], Any]) -> Future[Any]:
        with self._lock:
            if self.needs_new_thread():
                threading.Thread(target=self._run_tasks, daemon=True).start()
                self._thread_count += 1
            self._unfinished_task_count += 1
        future: Future[Any] = Future()
        self._tasks.put((future, run_task))
        return future

    def stop_threads(self) -> None:
        self._tasks.put(None)

    def _run_tasks(self) -> None:
        while task := self._tasks.get():
            future, run_task = task
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(run_task())
                except Exception as error:
                    future.set_exception(error)
            with self._lock:
                self._unfinished_task_count -= 1
        self.stop_threads()


class NodeClient:
    """The threads and connections for the reads, or the writes, of one node, so that a silent node or waiting debits exhaust only their own.

    Attempts run on these threads because redis-py has timeouts only for single socket operations.
    """

    def __init__(self, address: Address, is_reader: bool, store_closed: threading.Event, resolver: HostResolver, get_identity: Callable[[], list[str]]) -> None:
        self.executor = DaemonExecutor()
        # Set once a reply is overdue. The other pooled connections may be dead too, so the store replaces this client.
        self.has_timed_out = False
        self._is_reader, self._store_closed, self._is_retired = is_reader, store_closed, False
        self._pool = redis.ConnectionPool(
            ResettingConnection,
            resolver=resolver,
            host=address[0],
            port=address[1],
            socket_timeout=ATTEMPT_TIMEOUT_SECONDS,
            redis_connect_func=lambda connection: prepare_connection(connection, is_reader, get_identity()),
            # Saves the two round trips of CLIENT SETINFO.
            driver_info=redis.DriverInfo(name="", lib_version=""),
            decode_responses=True,
        )

    def execute_command(self, call: Call, *command: str | bytes | int) -> Any:
        connection = self._pool.get_connection()
        is_reusable = True
        try:
            if time.monotonic() >= connection.expiry_time:
                connection.disconnect()
                connection.connect()
            self._check_call(call)
            is_reusable = False
            connection.send_command(*command)
            # The wait ends before the call can start its next attempt on this node.
            while not connection.can_read(ATTEMPT_TIMEOUT_SECONDS - HEDGE_DELAY_SECONDS):
                self.has_timed_out = True
                self._check_call(call)
            reply = connection.read_response()
            is_reusable = True
            return reply
        except ResponseError as error:
            # After it has refused a write, the node executes no other write on the connection.
            is_reusable = self._is_reader or is_final_error(error)
            raise
        finally:
            if self._is_retired or not is_reusable:
                connection.disconnect()
            self._pool.release(connection)

    def retire_connections(self) -> None:
        """Closes the idle connections, and the others when their attempts end."""
        self._is_retired = True
        self.executor.stop_threads()
        self._pool.disconnect(inuse_connections=False)

    def _check_call(self, call: Call) -> None:
        if self._store_closed.is_set() or call.has_ended():
            raise redis.TimeoutError("the call has ended")


class DebitQueue:
    """Bounds the debits of a shard that send attempts. The retries of all that accumulate in a failover would overload this process."""

    def __init__(self) -> None:
        self._lock, self._active_count, self._progress_time = threading.Lock(), 0, 0.0
        self._waiters: OrderedDict[threading.Event, None] = OrderedDict()  # the oldest first

    def run_debit(self, timeout_seconds: float, send_debit: Callable[[], Any]) -> Any:
        admitted, is_answered = threading.Event(), True
        try:
            with self._lock:
                if self._active_count == 0:
                    self._progress_time = time.monotonic()
                self._waiters[admitted] = None
                self._admit_waiters()
            if not admitted.wait(timeout_seconds):
                raise TimeoutError(f"the earlier debits of the shard took over {timeout_seconds} s")
            return send_debit()
        except TimeoutError:
            is_answered = False
            raise
        finally:
            with self._lock:
                self._waiters.pop(admitted, None)
                self._active_count -= admitted.is_set()
                if is_answered:
                    self._progress_time = time.monotonic()
                self._admit_waiters()

    def _admit_waiters(self) -> None:
        """Gives a stalled shard the newest debits, because the oldest may all expire before a reply shows its recovery."""
        is_stalled = time.monotonic() - self._progress_time > HEDGE_DELAY_SECONDS
        while self._waiters and self._active_count < (MAX_STALLED_DEBIT_COUNT if is_stalled else MAX_THREAD_COUNT):
            self._active_count += 1
            self._waiters.popitem(last=is_stalled)[0].set()


class Shard(NamedTuple):
    slots: range
    addresses: list[Address]  # the leader first


class SlotMap(NamedTuple):
    identity: list[str]  # differs between clusters, and between a cluster and its restored copy
    shards: list[Shard]

    def find_shard(self, slot: int) -> Shard:
        return next(shard for shard in self.shards if slot in shard.slots)

    def list_addresses(self) -> list[Address]:
        return [address for shard in self.shards for address in shard.addresses]

    def can_replace(self, previous: "SlotMap") -> bool:
        """Accepts another identity only at most of the addresses of a previous shard, as after a restore on the same machines.

        A restored copy or another cluster can answer at a single reused address.
        """
        if self.identity == previous.identity:
            return True
        members = set(previous.shards[0].addresses)
        return 2 * len(members.intersection(self.list_addresses())) > len(members)


def may_have_moved(host: str, port: int, members: str) -> bool:
    """A generated cluster file of N nodes has consecutive client ports, and peer ports that are N higher.

    If that still holds for N members, no node has moved.
    """
    member_ports = re.findall(r":(\d+)@(\d+)", members)
    is_nearby = any(abs(int(port) - int(client_port)) < len(member_ports) for client_port, _ in member_ports)
    is_as_generated = all(int(peer_port) == int(client_port) + len(member_ports) for client_port, peer_port in member_ports)
    return f" {host}:" in members and is_nearby and not is_as_generated


class SeedComparison:
    """Chooses the first slot map, because a reused address can lead to another cluster or a restored copy."""

    def __init__(self, seeds: list[Address]) -> None:
        self.identities: dict[Address, list[str]] = {}  # of each address that has answered
        self._seeds, self._start_time = seeds, math.inf

    def check_cluster(self, responding_host: str, identity: list[str], members: str) -> None:
        """Accepts a cluster that most seeds belong to, by their identity or by members, the reply to CLUSTER NODES.

        If half do, or the seeds are aliases or have moved off its other machines, it must be the only one that
        answers within ATTEMPT_TIMEOUT_SECONDS.
        """
        unlisted = [(host, port) for host, port in self._seeds if f" {host}:{port}@" not in members]
        unmatched = [seed for seed in unlisted if self.identities.get(seed) != identity]
        if 2 * len(unmatched) < len(self._seeds):
            return
        self._start_time = min(self._start_time, time.monotonic())
        unknown = [host for host, port in unmatched if host == responding_host or not may_have_moved(host, port, members)]
        is_undecidable = 2 * len(unknown) <= len(self._seeds) or unlisted == self._seeds
        has_conflict = any(seed in self.identities for seed in unmatched)
        if not is_undecidable or has_conflict or time.monotonic() - self._start_time < ATTEMPT_TIMEOUT_SECONDS:
            raise ClusterError(f"the seeds {unmatched} do not belong to the cluster {identity}: remove retired ones")


def fetch_slot_map(node: NodeClient, address: Address, call: Call, previous: SlotMap, comparison: SeedComparison) -> SlotMap:
    identity = parse_identity(node.execute_command(call, "INFO", "cluster"))
    comparison.identities[address] = identity
    try:
        entries = node.execute_command(call, "CLUSTER", "SLOTS")
    except ClusterDownError:
        # A node that is cut off from its shard refuses the map, but redirects a key of another shard.
        node.execute_command(call, "EXISTS", random.getrandbits(32))
        raise
    fetched = SlotMap(identity, [Shard(range(first, last + 1), [(host, port) for host, port, *_ in nodes]) for first, last, *nodes in entries])
    if not previous.shards:
        comparison.check_cluster(address[0], identity, str(node.execute_command(call, "CLUSTER", "NODES")))
    elif not fetched.can_replace(previous):
        raise ClusterError(f"a node has the identity {identity}, expected {previous.identity}")
    return fetched


class LimitStore:
    """Safe for concurrent use."""

    def __init__(self, addresses: list[Address]) -> None:
        """Takes the addresses of nodes on several machines."""
        self._seeds, self._slot_map = [(host, port) for host, port in addresses], SlotMap([], [])
        self._nodes: dict[tuple[Address, bool], NodeClient] = {}  # the least recently used first
        self._resolvers: dict[str, HostResolver] = {}
        self._debit_queues: dict[range, DebitQueue] = {}  # by the slots of a shard
        self._lock, self._closed = threading.Lock(), threading.Event()
        try:
            self._refresh_slot_map()
        except BaseException:
            self.close()
            raise
        threading.Thread(target=self._refresh_periodically, daemon=True).start()
        os.register_at_fork(after_in_child=self._restart_threads)

    def get(self, timeout_seconds: float, key: str) -> str | None:
        return self._execute_command(Call(timeout_seconds), "GET", encode_argument(key))

    def debit(self, timeout_seconds: float, key: str, amount: int, request_id: str) -> Decision:
        """Subtracts amount at most once for each request_id. See UnknownOutcomeError."""
        arguments = [encode_argument(value) for value in (key, amount, request_id)]
        try:
            timeout_seconds = min(timeout_seconds, MAX_DEBIT_DURATION_SECONDS)
            call, queue = Call(timeout_seconds), self._debit_queues.setdefault(self._slot_map.find_shard(key_slot(arguments[0])).slots, DebitQueue())
            approved, remaining = queue.run_debit(timeout_seconds, lambda: self._execute_command(call, "DEBIT", *arguments))
        except Exception as error:
            # Any other error, such as OOM, describes the last attempt alone, and an earlier one may have succeeded.
            if str(error).startswith(("NOKEY ", "BADVALUE ", "IDCONFLICT ")):
                raise
            raise UnknownOutcomeError(f"outcome unknown: {error}") from error
        return Decision(approved == 1, remaining)

    def close(self) -> None:
        with self._lock:
            self._closed.set()
            for node in self._nodes.values():
                node.retire_connections()

    def _execute_command(self, call: Call, name: str, key: bytes, *arguments: bytes) -> Any:
        slot = key_slot(key)
        return call.run_attempts(
            lambda: self._slot_map.find_shard(slot).addresses,
            lambda address: self._start_attempt(address, name == "GET", lambda node: node.execute_command(call, name, key, *arguments)),
        )

    def _start_attempt(self, address: Address, is_reader: bool, run_attempt: Callable[[NodeClient], Any]) -> Future[Any]:
        with self._lock:
            if self._closed.is_set():
                raise RuntimeError("the store is closed")
            if (node := self._nodes.pop((address, is_reader), None)) is None or node.has_timed_out:
                if node is not None:
                    node.retire_connections()
                resolver = self._resolvers.setdefault(address[0], HostResolver(address[0]))
                node = NodeClient(address, is_reader, self._closed, resolver, lambda: self._slot_map.identity)
            self._nodes[address, is_reader] = node
            if node.executor.needs_new_thread():
                self._evict_idle_nodes()
            return node.executor.submit_task(lambda: run_attempt(node))

    def _evict_idle_nodes(self) -> None:
        """Retires the least recently used clients until at most MAX_IDLE_THREAD_COUNT threads are idle. The caller holds _lock."""
        excess_count = sum(node.executor.count_idle_threads() for node in self._nodes.values()) - MAX_IDLE_THREAD_COUNT
        for key, node in list(self._nodes.items()):
            if excess_count <= 0:
                break
            if idle_count := node.executor.count_idle_threads():
                self._nodes.pop(key).retire_connections()
                excess_count -= idle_count

    def _refresh_slot_map(self) -> None:
        """Asks the nodes of the last map before the seeds, whose machines may have been replaced."""
        call, previous = Call(SLOT_MAP_TIMEOUT_SECONDS), self._slot_map
        members, comparison = previous.list_addresses(), SeedComparison(self._seeds)
        random.shuffle(members)
        self._slot_map = call.run_attempts(
            lambda: members + self._seeds,
            lambda address: self._start_attempt(address, True, lambda node: fetch_slot_map(node, address, call, previous, comparison)),
        )

    def _restart_threads(self) -> None:
        # The parent's threads may have held the locks.
        self._nodes, self._resolvers, self._debit_queues, self._lock = {}, {}, {}, threading.Lock()
        if self._closed.is_set():
            return
        self._closed = threading.Event()
        threading.Thread(target=self._refresh_periodically, daemon=True).start()

    def _refresh_periodically(self) -> None:
        while not self._closed.wait(SLOT_MAP_INTERVAL_SECONDS):
            with self._lock:
                self._evict_idle_nodes()
            try:
                self._refresh_slot_map()
            except Exception as error:
                if not self._closed.is_set():
                    logging.getLogger(__name__).warning("fetch the slot map: %s", error)
