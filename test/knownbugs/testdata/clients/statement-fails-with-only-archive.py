#!/usr/bin/env python3
"""The statement of a closed period fails if the archive is the only reachable node.

Usage: statement-fails-with-only-archive.py BINARY [--control]
--control leaves the validators running.
"""

import datetime

from common import run_reproduction, start_network


def reproduce(binary, is_control):
    with start_network(binary, "--archives", 1) as network:
        network.run_command("pay", "--from", 1, "--to", 2, "--amount", 1)
        arguments = ("statement", 1, "--to", datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds"))
        expected = network.run_command(*arguments).stdout
        network.run_command("pay", "--from", 1, "--to", 2, "--amount", 1)
        if not is_control:
            network.run_command("localnet", "fault", "stop", "--validators", "0,1,2,3")
        result = network.run_command(*arguments, check=False)
        return result.returncode != 0 or result.stdout != expected, f"expected the statement, got exit {result.returncode}: {result.stderr.strip()}"


run_reproduction(reproduce)
