#!/usr/bin/env python3
"""A node's web page keeps reporting a replaced validator as a critical problem.

Usage: web-page-keeps-replaced-validator.py BINARY [--control]

The page was opened once before the replacement. --control opens it only afterwards.
"""

import json
import time

from api_common import Network, run_reproduction

SETTLE_SECONDS = 75


def reproduce(binary, is_control):
    with Network(binary, "--validators", 4) as network:
        node = network.nodes[0]
        if not is_control:
            json.loads(node.read_admin("/data/overview")[1])
        network.apply_fault("replace", "--validators", 3)
        time.sleep(SETTLE_SECONDS)
        network.run_command("status", "--check")
        overview = json.loads(node.read_admin("/data/overview")[1])
        alerts = [problem["alert"] for problem in overview["problems"] or [] if problem["severity"] == "critical"]
        return "CairnNodeDown" in alerts, (
            f"{SETTLE_SECONDS} s after the replacement `cairn status --check` passes; expected 4 of 4 nodes and no critical problem on the page, "
            f"got {overview['answered_count']} of {overview['node_count']} and {alerts}")


run_reproduction(reproduce)
