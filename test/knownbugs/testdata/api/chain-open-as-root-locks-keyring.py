#!/usr/bin/env python3
"""After root runs `chain open`, the keyring's owner can no longer pay.

Usage: chain-open-as-root-locks-keyring.py BINARY [--control]

It needs root. With --control the keyring's owner opens the second chain.
"""

import os
import shutil
import subprocess

from api_common import Network, run_reproduction

SERVICE_USER_ID = 54321


def reproduce(binary, is_control):
    with Network(binary, "--validators", 1) as network:
        os.chmod(network.root, 0o755)
        directory, executable = os.path.join(network.root, "client"), shutil.copy(binary, network.root)
        os.mkdir(directory)
        os.chown(directory, SERVICE_USER_ID, -1)
        for entry in os.scandir(network.directory):
            if entry.is_file():
                os.chown(shutil.copy(entry.path, directory), SERVICE_USER_ID, -1)

        def run_command(user_id, *arguments, check=True):
            return subprocess.run([executable, *arguments, "--network", directory], user=user_id, cwd=directory, capture_output=True, text=True, check=check)

        payment = ("pay", "--from", "1", "--to", "2", "--amount", "5")
        run_command(SERVICE_USER_ID, "chain", "open", "500")
        run_command(SERVICE_USER_ID, *payment)
        run_command(SERVICE_USER_ID if is_control else 0, "chain", "open", "501")
        result = run_command(SERVICE_USER_ID, *payment, check=False)
        return result.returncode != 0, f"expected pay to exit 0, got {result.returncode}: {result.stderr.strip()[-200:]}"


if __name__ == "__main__":
    run_reproduction(reproduce)
