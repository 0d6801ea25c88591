#!/usr/bin/env python3
"""`resume` discards a confirmed payment of an intact partition, because one member that returns to a machine image counts as intact.

Usage: resume_trusts_rolled_back_holder.py BINARY [--control] [--data-only]
Every node is killed just after one node of partition 0 has confirmed a payment within that partition. Partition 1 loses its members' disks.
The confirming node starts from a copy of its directory from before the payment. --control starts it on its current directory.
--data-only restores only its data directory, and keeps its progress record.
"""
import queue

from split_common import *


def run_test(network, is_control):
    network.create("--nodes-per-validator", 2, "--batch-interval", "80ms", "--archives", 1)
    intact, lost = select_nodes(network, "validator-.-node-0"), select_nodes(network, "validator-.-node-1")
    archives = select_nodes(network, "archive")
    proxy = DelayProxy(intact)
    network.start_nodes()
    payer, recipient = list_chains(0)[-2:]
    for node in intact:
        node.stop(signal.SIGTERM)
        shutil.copytree(node.directory, network.root / node.directory.name, ignore=shutil.ignore_patterns("RESERVE"))
        network.start_nodes([node])
    proxy.delay_seconds = 0.1
    time.sleep(3)
    kill_nodes(archives)
    answers, submission = queue.Queue(), {"operation": network.sign_transfer(payer, [recipient] * 7, b"confirmed-reference"), "wait": "WAIT_SENT"}
    for node in intact:
        threading.Thread(target=lambda node=node: answers.put((node, node.call_method("Submit", {"submissions": [submission]}))), daemon=True).start()
    holder, (status, response) = answers.get(timeout=15)
    kill_nodes(intact + network.nodes)
    if status != 200 or response["results"][0]["status"] != "STATUS_SENT":
        raise SetupError(f"expected STATUS_SENT, got {response}")
    log(holder.directory.name, "has confirmed the payment in batch", response["results"][0]["batchHeight"])
    proxy.delay_seconds = 0
    for node in lost:
        node.wipe_data()
    if not is_control:
        for name in ["data"] if "--data-only" in sys.argv else ["data", "launched"]:
            shutil.rmtree(holder.directory / name)
            (network.root / holder.directory.name / name).rename(holder.directory / name)
    for node in network.nodes:
        node.start()
    path = network.root / "resume.json"
    time.sleep(5)
    is_proposed = wait_until(lambda: run_logged(network, "resume", "propose", "--output", path).returncode == 0, 36, 5)
    for node in intact + archives:
        log(node.directory.name, [(item["batchHeight"], item["phase"], item["consensus"]["fence"], item["consensus"]["intact"]) for item in node.call_method("GetStatus", {})[1]["status"]["partitions"]])
    if not is_proposed:
        return False, "resume propose refuses to give up the batch"
    log("statement:", json.loads(path.read_text())["resume"]["batches"])
    sign_proposal(network, "resume", path)
    others = [node for node in network.nodes if node.name != holder.name and "validator" in node.name]
    admins = [value for node in others if node.name == others[0].name for value in ("--admin", node.admin)]
    if run_logged(network, "resume", "submit", path, *admins).returncode:
        raise SetupError("resume submit failed")
    if not wait_until(lambda: all(node.is_ready() for node in network.nodes), 50):
        raise SetupError("the nodes are not ready after the resume")
    time.sleep(2)
    balance = int(holder.call_method("GetChain", {"chain": recipient})[1]["chain"]["balance"])
    return balance != 1_000_007, f"expected the recipient's balance to be 1000007 after the confirmed payment of 7, got {balance}"


run_scenario(run_test)
