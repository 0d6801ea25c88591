#!/usr/bin/env python3
"""Checks a deployed test network during one failure. It runs on a machine without a node, and needs Python 3.11.

The network comes from "cairn deploy generate --test-network --prune", with over 1,000 chains, and has no other load.

  f1-wipe     Run "host.sh hold" on every host first.
  f1-deliver  Follows f1-wipe. Once it waits, run "host.sh release" on every host.
  f2          Once the load has started, run "host.sh fill" on one host.
  power       Once the load has started, cut the power of every host. Then start "cairn deploy run" on each again.

The last line is PASSED, FAILED or, if the procedure was not followed, INCOMPLETE. rehearse.sh runs every step on one machine.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from network import Network, SetupError
from undelivered import run_delivery, run_wipes
from under_load import run_full_disk, run_power_loss

SCENARIOS = {"f1-wipe": run_wipes, "f1-deliver": run_delivery, "f2": run_full_disk, "power": run_power_loss}


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--network", type=Path, default=os.environ.get("CAIRN_NETWORK"), required="CAIRN_NETWORK" not in os.environ)
    parser.add_argument("--binary", default="cairn", help="the cairn executable")
    parser.add_argument(
        "--output-directory", type=Path, default=Path(tempfile.gettempdir(), "cairn-failures"), help="takes 370 bytes for each payment"
    )
    parser.add_argument("--rate", type=int, default=30_000, help="payments per second")
    parser.add_argument("--clients", type=int, default=40, help="clients of the load")
    parser.add_argument("--duration", type=int, default=90, help="seconds of load, which must outlast the recovery")
    parser.add_argument("--restart-delay", type=int, default=30, help="seconds from the full disk until the node's restart")
    parser.add_argument("--wipe-size", type=int, help="validators that f1-wipe erases at once (default: f)")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    network = Network(arguments.binary, arguments.network, arguments.output_directory)
    try:
        summary = SCENARIOS[arguments.scenario](network, arguments)
        verdict = "PASSED"
    except SetupError as error:
        verdict, summary = "INCOMPLETE", error
    except (TimeoutError, subprocess.TimeoutExpired) as error:
        status_file = arguments.output_directory / "status.json"
        status_file.write_text(network.try_command("status").stdout)
        subprocess.run([arguments.binary, "status", "--network", arguments.network], check=False)
        verdict, summary = "FAILED", f"{str(error)[-300:]}; see {status_file}"
    finally:
        for process in network.processes:
            process.kill()
    if network.violations:
        verdict, summary = "FAILED", f"{network.violations[:3]}; {summary}"
    network.log_message(f"{arguments.scenario} {verdict}: {summary}")
    return verdict != "PASSED"


if __name__ == "__main__":
    sys.exit(main())
