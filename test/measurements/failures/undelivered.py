"""F1: every validator is wiped while a checkpointed chain has 4,000 undelivered payments to 900 chains."""

import base64
import collections
import functools
import json
import random
import time

from network import SetupError, list_partitions, map_parallel, wait_until

PAYMENT_COUNT = 4000
RECIPIENT_COUNT = 900
PAYMENTS_PER_BLOCK = 100
# Lower IDs can be relays.
FIRST_CHAIN = 100


def send_payments(network, merchant, payments):
    """Return the height of the last batch that sends one of the payments."""
    payroll = network.output_directory / "payroll.csv"
    for start in range(0, PAYMENT_COUNT, PAYMENTS_PER_BLOCK):
        rows = [f"{recipient},{amount},{reference}\n" for recipient, amount, reference in payments[start : start + PAYMENTS_PER_BLOCK]]
        payroll.write_text("recipient,amount,reference\n" + "".join(rows))
        batch_height = network.run_command("payroll", payroll, "--from", merchant, "--wait=sent")["batch_height"]
    return batch_height


def wipe_validators(network, indexes):
    nodes = [node for node in network.layout if node["index"] in indexes]
    map_parallel(functools.partial(network.control_node, action="erase"), nodes, 64)
    start_time = time.monotonic()
    map_parallel(functools.partial(network.control_node, action="start"), nodes, 64)
    network.wait_until_ready()
    network.log_message(f"wiped validators {indexes}: ready after {time.monotonic() - start_time:.1f} s")


def run_wipes(network, arguments):
    network.wait_until_ready()
    merchant, *recipients = random.sample(range(FIRST_CHAIN, network.genesis["chain_count"]), 1 + RECIPIENT_COUNT)
    opening = network.read_balances([merchant, *recipients])
    payments = [(recipients[index % RECIPIENT_COUNT], random.randint(1, 99), f"f1-{index}") for index in range(PAYMENT_COUNT)]
    last_sending_height = send_payments(network, merchant, payments)
    unfinished_count = network.run_command("chain", "checkpoint", merchant)["unfinished_messages"]
    if unfinished_count != PAYMENT_COUNT:
        raise SetupError(
            f"the checkpoint has {unfinished_count} unfinished messages, expected {PAYMENT_COUNT}: hold delivery on every node"
        )
    network.run_command("chain", "checkpoint", "--all")

    def list_replicas():
        return [item for item in list_partitions(network.wait_until_ready()) if item["partition"] == opening[merchant]["partition"]]

    checkpoint_height = max(int(replica["batch_height"]) for replica in list_replicas())
    wait_until(
        "a savepoint after the checkpoint",
        lambda: all(int(replica["ledger"]["savepoint_batch_height"]) > checkpoint_height for replica in list_replicas()),
        40,
    )
    indexes = network.validator_indexes
    wipe_size = arguments.wipe_size or (len(indexes) - 1) // 3
    for start in range(0, len(indexes), wipe_size):
        wipe_validators(network, indexes[start : start + wipe_size])

    replicas = list_replicas()
    if holder_count := sum(int(replica["log"]["first_batch_height"]) <= last_sending_height for replica in replicas):
        raise SetupError(f"{holder_count} validators still have the sending batch {last_sending_height}")
    rebuilt_counts = [int(replica["ledger"]["rebuilt_outbox_messages"]) for replica in replicas]
    network.check_condition(min(rebuilt_counts) >= PAYMENT_COUNT, f"rebuilt_outbox_messages is {rebuilt_counts}, expected {PAYMENT_COUNT}")
    sizes = map_parallel(lambda index: network.run_command("chain", "show", merchant, "--validator", index)["outbox_messages"], indexes)
    network.check_condition(set(sizes) == {PAYMENT_COUNT}, f"outbox_messages is {sizes}, expected {PAYMENT_COUNT}")
    credited = [chain for chain, row in network.read_balances(recipients).items() if row["balance"] != opening[chain]["balance"]]
    network.check_condition(not credited, f"chains {credited[:5]} were credited while delivery was held")
    balances = [(chain, row["balance"]) for chain, row in opening.items()]
    (network.output_directory / "f1.json").write_text(json.dumps({"merchant": merchant, "balances": balances, "payments": payments}))
    return f"all {len(indexes)} validators were wiped, each has rebuilt {PAYMENT_COUNT} messages, and none has the sending batches"


def read_credits(network, partitions, merchant):
    """Return the amounts and references that each chain has consumed from merchant, in the output of the watch commands so far."""
    credits = collections.defaultdict(list)
    for partition in partitions:
        text, offset = network.read_output(f"watch-{partition}.json"), 0
        while True:
            try:
                document, offset = json.JSONDecoder().raw_decode(text, text.index("{", offset))
            except ValueError:
                break
            for block in document["blocks"]:
                for message in block["consumed"]:
                    if int(message["payer"]) == merchant:
                        credits[int(block["chain"])].append((int(message["amount"]), base64.b64decode(message["data"]).decode()))
    return credits


def run_delivery(network, _arguments):
    state = json.loads(network.read_output("f1.json"))
    merchant, expected_balances, expected_credits = state["merchant"], dict(state["balances"]), collections.defaultdict(list)
    for recipient, amount, reference in state["payments"]:
        expected_balances[recipient] += amount
        expected_balances[merchant] -= amount
        expected_credits[recipient].append((amount, reference))

    def has_delivery_started():
        return network.run_command("chain", "show", merchant)["outbox_messages"] < PAYMENT_COUNT

    cursors = {item["partition"]: item["batch_height"] for item in list_partitions(network.wait_until_ready()[:1])}
    if has_delivery_started():
        raise SetupError("delivery was released before this script had read its cursors")
    for partition, cursor in cursors.items():
        network.start_command(f"watch-{partition}", "chain", "watch", "--partition", partition, "--cursor", cursor)
    network.log_message("waiting for the release of delivery")
    wait_until("the release of delivery", has_delivery_started, 90)
    release_time = time.monotonic()
    network.wait_until_drained()
    drain_seconds = time.monotonic() - release_time
    wait_until("every credit", lambda: sum(map(len, read_credits(network, cursors, merchant).values())) >= PAYMENT_COUNT, 30)
    network.check_audit(network.start_command("audit", "audit"))
    network.check_condition(
        read_credits(network, cursors, merchant) == expected_credits,
        "the consumed credits differ from the sent ones in count, amount or order",
    )
    wrong_chains = [chain for chain, row in network.read_balances(expected_balances).items() if row["balance"] != expected_balances[chain]]
    network.check_condition(not wrong_chains, f"{len(wrong_chains)} balances are wrong, such as those of chains {wrong_chains[:5]}")
    return (
        f"{PAYMENT_COUNT} payments to {RECIPIENT_COUNT} chains were credited once and in order, {drain_seconds:.1f} s after the first ack"
    )
