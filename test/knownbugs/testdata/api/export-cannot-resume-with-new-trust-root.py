#!/usr/bin/env python3
"""An interrupted `statement --all` cannot resume once the network directory has a later trusted epoch.

Usage: export-cannot-resume-with-new-trust-root.py BINARY [--control]

--control replaces the validator, but does not write trusted-epoch.json.
"""

import glob
import os
import subprocess
import time

from api_common import Network, run_reproduction, wait_until


def reproduce(binary, is_control):
    with Network(binary, "--validators", 4, "--archives", 1, "--chains", 1000) as network:
        network.run_command("pay", "--from", 1, "--to", 2, "--amount", 5)
        time.sleep(1)
        directory, period = os.path.join(network.root, "export"), ("--to", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
        export = subprocess.Popen([network.binary, "statement", "--all", directory, *period, "--network", network.directory], stderr=subprocess.DEVNULL)
        network.processes.append(export)
        wait_until("the first statement exists", lambda: glob.glob(directory + "/[0-9]*.csv"), interval=0.002)
        export.terminate()
        if export.wait() == 0:
            raise RuntimeError("the export ended before SIGTERM")
        time.sleep(3)
        network.apply_fault("replace", "--validators", 3)
        time.sleep(3)
        if not is_control:
            network.run_command("committee", "show", "--output", os.path.join(network.directory, "trusted-epoch.json"))
        network.run_command("statement", "--all", directory + "-new", *period)
        result = network.run_command("statement", "--all", directory, *period, check=False)
        return result.returncode != 0, f"expected the export to resume, got exit {result.returncode}: {result.stderr.strip()[-300:]}"


if __name__ == "__main__":
    run_reproduction(reproduce)
