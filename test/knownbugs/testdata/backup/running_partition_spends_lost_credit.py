#!/usr/bin/env python3
"""After a disaster in which only partition 1 loses batches, partition 0 restarts unattended, and serves and spends a credit whose debit is lost.

--control keeps the archive running until the disaster. --remedy also follows the remedy that `resume propose` prints.
"""
from recovery_common import *


def run_scenario(network, is_control):
    network.start([], *TWO_NODES, archive_count=1)
    payer, (merchant, supplier) = list_chains(1)[0], list_chains(0)[:2]
    send_payment(network, payer, merchant, 1)
    time.sleep(3)
    if not is_control:
        apply_fault(network, "stop", "--archives", 0)
    send_payment(network, payer, merchant, 900_000)
    time.sleep(2)
    apply_fault(network, "kill", "--all")
    delete_data(network, "validator-*-node-1")
    apply_fault(network, "start", "--all")
    payment = send_payment(network, merchant, supplier, 1_800_000, check=is_control, timeout=25)
    log("payment of 1800000 from an opening balance of 1000000:", get_last_line(payment))
    proposal = propose_resume(network, timeout=10)
    if proposal.returncode != 0 and "--remedy" in sys.argv:
        apply_fault(network, "wipe", "--validators", "0,1,2,3", "--node", 0)
        proposal = propose_resume(network)
    if proposal.returncode != 0:
        if "partition 0 is running" not in proposal.stderr:
            raise SetupError(proposal.stderr)
        return payment.returncode == 0, f"expected no payment from a credit whose debit is lost, got pay exit status {payment.returncode} and: {get_last_line(proposal)}"
    submit_resume(network)
    network.run("localnet", "wait", "--all", "--timeout", "60s")
    balances = [wait_until(lambda: read_balance(network, chain), 20, f"the balance of chain {chain}") for chain in (payer, merchant, supplier)]
    audit = run_logged(network, "audit")
    has_bug = audit.returncode != 0 or sum(balances) != 3_000_000 or payment.returncode == 0 and balances[2] != 2_800_000
    return has_bug, f"expected balances that total 3000000 and include each payment confirmed after the disaster, got {balances} after pay exit status {payment.returncode}"


run_main(run_scenario)
