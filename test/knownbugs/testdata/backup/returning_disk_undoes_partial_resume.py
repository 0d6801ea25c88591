#!/usr/bin/env python3
"""Partition 0 has resumed at the cut. A disk of partition 1 returns before the statement reaches that partition, which continues beyond the cut.

--control submits the statement to both nodes before the disk returns.
"""
from recovery_common import *


def run_scenario(network, is_control):
    network.start(["store"], *TWO_NODES, archive_count=1)
    payer, merchant = list_chains(0)[0], list_chains(1)[0]
    send_payment(network, payer, merchant, 1)
    time.sleep(3)
    apply_fault(network, "stop", "--archives", 0)
    send_payment(network, payer, merchant, 900_000)
    time.sleep(12)  # The detached disk stays ahead of the resumed history; see old_disk_stops_after_resume.py.
    apply_fault(network, "kill", "--all")
    disk_path, = list_node_paths(network, "validator-3-node-1", "data")
    os.rename(disk_path, network.get_path("detached-disk"))
    delete_data(network, "validator-*")
    apply_fault(network, "start", "--all")
    if (proposal := propose_resume(network)).returncode != 0:
        raise SetupError(proposal.stderr)
    submit_resume(network, (0, 1) if is_control else (0,))
    send_payment(network, *list_chains(0)[1:3], 1, timeout=40)
    apply_fault(network, "stop", "--validators", 3, "--node", 1)
    shutil.rmtree(disk_path)
    os.rename(network.get_path("detached-disk"), disk_path)
    apply_fault(network, "start", "--all")
    run_logged(network, "localnet", "wait", "--timeout", "20s")
    # docs/operating/recovery.md: "If a statement has reached only some partitions, submit it to the others".
    submit_resume(network, (1,), check=False)
    network.run("localnet", "wait", "--timeout", "40s")
    time.sleep(4)
    log("archive-0:", network.get_readiness("archive-0"))
    balances = [wait_until(lambda: read_balance(network, chain), 20, f"the balance of chain {chain}") for chain in (payer, merchant)]
    log("next payment:", get_last_line(send_payment(network, payer, merchant, 777, check=False, timeout=8)))
    log("balances:", balances, "then", [read_balance(network, chain) for chain in (payer, merchant)])
    run_logged(network, "audit", "--state-only")
    return sum(balances) != 2_000_000, f"expected two balances that total 2000000, got {balances}"


run_main(run_scenario)
