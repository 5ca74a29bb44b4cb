#!/usr/bin/env python3
"""Takes one machine from a loaded cluster of supervisors on loopback, and times its replacement beside payments with a deadline of 2 s.

With --cgroup, the machine is not killed. It runs in that memory cgroup, which must be empty and have a limit, and another
process there takes all but --available-mib of the limit.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from measure import PROGRAM_DIRECTORY

LOST_MACHINE = "m1"
REPLACE_AFTER_SECONDS = 30
TIMEOUT_SECONDS = 300


class Machines:
    def __init__(self, arguments: argparse.Namespace, directory: Path, processes: ExitStack) -> None:
        self.arguments, self.directory, self.processes = arguments, directory, processes
        self.cluster_file = directory / "cluster.toml"

    def start_process(self, command: list[Any], is_confined: bool = False, **options: Any) -> subprocess.Popen[bytes]:
        if is_confined:
            command = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', self.arguments.cgroup, *command]
        process = self.processes.enter_context(subprocess.Popen(command, **options))
        self.processes.callback(process.kill)
        return process

    def start_machine(self, name: str) -> subprocess.Popen[bytes]:
        flags = [f"--name={name}", f"--data-dir={self.directory / name}", f"--identity-dir={self.directory / name}-identity", "--join"]
        is_confined = name == LOST_MACHINE and self.arguments.cgroup is not None
        with (self.directory / f"{name}.log").open("wb") as log:
            return self.start_process([self.arguments.server, "machine", f"--config={self.cluster_file}", *flags], is_confined, stdout=log, stderr=log)

    def run_command(self, *words: str, check: bool = True) -> str:
        return subprocess.run([self.arguments.server, *words, f"--config={self.cluster_file}"], stdout=subprocess.PIPE, text=True, check=check).stdout

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_command("status", "--json", check=False))
        return status

    def has_logged(self, text: str) -> bool:
        return any(text in path.read_text() for path in self.directory.glob("*.log"))

    def take_memory(self) -> None:
        cgroup = self.arguments.cgroup
        limit = int(next(path for path in (cgroup / "memory.max", cgroup / "memory.limit_in_bytes") if path.exists()).read_text())
        members = [member for shard in self.get_status()["shards"] for member in shard["members"] if member["machine"] == LOST_MACHINE]
        size = members[0]["status"]["replica"]["machine_memory"]["available_bytes"] - (self.arguments.available_mib << 20)
        print(f"another process takes {size >> 20} of {limit >> 20} MiB", flush=True)
        self.start_process([sys.executable, "-c", f"import signal; data = b'x' * {min(size, limit)}; signal.pause()"], is_confined=True)


def measure_replacement(machines: Machines) -> None:
    arguments = machines.arguments
    names = [f"m{number}" for number in range(1, arguments.machines + 1)]
    shape = [f"--shards={arguments.shards}", f"--base-port={arguments.base_port}", "--profile=fast", *(f"{name}=127.0.0.1" for name in names)]
    machines.cluster_file.write_bytes(subprocess.check_output([arguments.server, "config", *shape]))
    supervisors = {name: machines.start_machine(name) for name in names}
    machines.run_command("init")
    machines.run_command("setting", "set", f"replace_after={REPLACE_AFTER_SECONDS}s", check=False)  # Release 0.5.0 lacks it.
    if arguments.spare:
        machines.start_machine("spare")
        machines.run_command("member", "spare", "spare=127.0.0.1")
    address = next(member["address"] for member in machines.get_status()["shards"][0]["members"] if member["machine"] != LOST_MACHINE)
    bench = [PROGRAM_DIRECTORY / "leasekv", "bench", f"--address={address}", "--json", "--allow-failures", "--warm-up=0s", *arguments.flags.split()]
    subprocess.run([*bench, "--duration=1s"], stdout=subprocess.DEVNULL, check=True)
    sizes = [member["status"]["replica"]["memory_bytes"] for shard in machines.get_status()["shards"] for member in shard["members"] if member["machine"] == LOST_MACHINE]
    with (machines.directory / "load.log").open("wb") as log:
        load = machines.start_process([*bench, "--duration=0", "--driver=client", "--read-timeout=2s", "--write-timeout=2s"], stdout=subprocess.PIPE, stderr=log)
    while not machines.has_logged("reads/s") and load.poll() is None:
        time.sleep(0.1)
    time.sleep(5)

    if arguments.cgroup:
        machines.take_memory()
    else:
        supervisors[LOST_MACHINE].kill()
    loss_time = time.monotonic()
    while not machines.has_logged("replace the failed nodes") and time.monotonic() - loss_time < 3 * REPLACE_AFTER_SECONDS:
        time.sleep(0.1)
    plan_time = time.monotonic()
    if machines.has_logged("replace the failed nodes"):
        machines.run_command("plan", "wait", f"--timeout={TIMEOUT_SECONDS}s")
        print(f"{len(sizes)} nodes with {sum(sizes) >> 20} MiB: a plan after {plan_time - loss_time:.1f} s, which took {time.monotonic() - plan_time:.1f} s")
    print(machines.run_command("status", check=False).partition("\n\n")[2], end="")
    load.send_signal(signal.SIGINT)
    result = json.loads(load.communicate()[0])
    for key in "reads", "writes", "lag", "stolen_cores", "failures", "first_error", "violation_counts":
        print(f"{key}: {result.get(key)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--shards", type=int, required=True)
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--spare", action="store_true", help="add a spare machine")
    parser.add_argument("--cgroup", type=Path)
    parser.add_argument("--available-mib", type=int, default=100)
    parser.add_argument("--flags", default="", help='flags of the load, such as --flags="--keys 1000000"')
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--server", default=str(PROGRAM_DIRECTORY / "leasekv"), help="leasekv program of the machines")
    with tempfile.TemporaryDirectory(prefix="leasekv-healing-") as directory, ExitStack() as processes:
        measure_replacement(Machines(parser.parse_args(), Path(directory), processes))


if __name__ == "__main__":
    main()
