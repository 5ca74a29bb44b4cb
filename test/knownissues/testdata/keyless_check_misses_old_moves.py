"""Without the private key, `archive check` must not call a time restorable that a restore refuses.

Trigger: 0.4.0 writes an encrypted archive while a resize adds a shard, which it omits. Control: the check has the private key.
"""

import dataclasses
import os
import re
import time
from datetime import UTC, datetime

from harness import SetupError, Trial, ViolationError, run_check, wait_until
from maintenance_support import MachineCluster, get_last_line

# This pair protects nothing but the archive of this script.
PRIVATE_KEY = "AGE-SECRET-KEY-13RG3F3FNEDJ8S27WPEKR5J8A0VK8WLMU0VN3WLNKTPED22UCHY0QRP370S"
PUBLIC_KEY = "age14yw2l0qw62nslkenqdttw69hdkp3kvlyxmd5jz9uasft3mrxdfqst3gq27"


def run_scenario(trial: Trial) -> str:
    os.environ["LEASEKV_SLOT_MOVES"] = "1"
    cluster = MachineCluster(dataclasses.replace(trial, binary=os.environ["LEASEKV_FOURTH_RELEASE_BINARY"]), "--profile=fixed-1s", shard_count=2)
    cluster.initialize_machines()
    cluster.require_reply("OK", "SET", "card", "100")
    (private_path := trial.directory / "archive.key").write_text(PRIVATE_KEY)
    (public_path := trial.directory / "archive.pub").write_text(PUBLIC_KEY)
    location_flag, key_flag = f"--archive={trial.directory}/archive", f"--decryption-key-file={private_path}"
    cluster.start_command("archiver", "archive", location_flag, f"--recipients-file={public_path}")
    if not wait_until(lambda: "the archive is current" in cluster.read_output("archiver")):
        raise SetupError(f"the archive is not current: {get_last_line(cluster.read_output('archiver'))}")
    cluster.run_command("shard", "resize", "3")
    time.sleep(0.1)
    target_time = datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")

    def is_reported() -> bool:
        output = trial.run_command("archive", "check", location_flag, *[key_flag] * trial.is_control, must_succeed=False).stdout
        return any(first <= target_time <= last for first, last in re.findall(r"restorable from (\S+) to (\S+)", output))

    if not wait_until(is_reported, 10):
        return f"the check does not report {target_time}"
    result = trial.run_command("export", location_flag, key_flag, f"--time={target_time}", f"--output={trial.directory}/keys.csv", must_succeed=False)
    if result.returncode != 0:
        raise ViolationError(f"the check reports {target_time} as restorable, but export fails: {get_last_line(result.stdout)}")
    return f"{target_time} is restorable"


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
