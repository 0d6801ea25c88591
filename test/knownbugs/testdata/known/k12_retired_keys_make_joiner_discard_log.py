#!/usr/bin/env python3
"""Retired validators in a joiner's nodes file serve batches below its pivot, so it discards its log and fetches it again.

--control does not start the retired validators during the wipes.
"""
from pathlib import Path

from known_common import *


def run_scenario(network, is_control):
    network.start([], "--partitions", 1, *SHORT_INTERVALS[2:], archive_count=0)
    network.send_payment(3, 4, 1)
    time.sleep(3)
    retired, joiner = copy_retired_network(network), "validator-0.1"
    network.apply_fault("replace", "--validators", "0,1,2,3")
    network.apply_fault("stop", "--validators", 0)
    current_nodes, retired_nodes = (open(source.directory + "/nodes.toml").read() for source in (network, retired))
    with open(network.get_path("joiner-nodes.toml"), "w") as joiner_file, open(retired.directory + "/nodes.toml", "a") as retired_file:
        joiner_file.write(current_nodes + "\n" + retired_nodes)
        retired_file.write("\n[[node]]" + next(entry for entry in current_nodes.split("[[node]]") if f"'{joiner}'" in entry))
    network.set_option(joiner, "nodes_file", joiner_file.name)
    retired.apply_fault("start", "--all")
    retired.run("localnet", "wait", "--all")
    network.start_command("load", "--rate", 50, "--duration", "5m")
    retired.run("load", "--rate", 50, "--duration", "10s")
    retired.apply_fault("stop", "--all")
    retired.apply_fault("backup", "--all")
    ready_count = 0
    for _ in range(6):
        network.apply_fault("kill", "--validators", 0)
        if not is_control:
            retired.apply_fault("kill", "--all")
            for path in list(Path(retired.directory).rglob("*-progress")):
                path.unlink()
            retired.apply_fault("rollback", "--all")  # They forget the committee changes that the joiner has passed on.
            retired.becomes_ready(10)
        network.apply_fault("wipe", "--validators", 0)
        ready_count += network.becomes_ready(15)
    discard_count = network.read_log(joiner).count("discarding the tail of the batch log")
    return discard_count > 0, f"expected no discarded log, got {discard_count} discards in 6 wipes; the joiner became ready after {ready_count}"


run_main(run_scenario)
