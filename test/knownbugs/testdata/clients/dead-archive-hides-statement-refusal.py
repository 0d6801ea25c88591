#!/usr/bin/env python3
"""While one of two archives is down, a refused statement is reported as a connection failure.

Usage: dead-archive-hides-statement-refusal.py BINARY [--control]
--control leaves the archive running.
"""

from common import run_reproduction, start_network

CASES = {"unknown chain": (9999,), "has not ended": (1, "--to", "2099-01-01")}


def reproduce(binary, is_control):
    with start_network(binary, "--archives", 2) as network:
        if not is_control:
            network.run_command("localnet", "fault", "kill", "--archives", 0)
        errors = {cause: network.run_command("statement", *arguments, check=False).stderr.strip() for cause, arguments in CASES.items()}
        return any(cause not in error for cause, error in errors.items()), f"expected each cause in its error, got {errors}"


run_reproduction(reproduce)
