"""Receipts, closings and archive verifications, which the commands produce once the faults and the load have ended."""

import bisect
import csv
import datetime
import hashlib
from pathlib import Path

from session import ProgressError

RECEIPT_COUNT = 12


def collect_receipts(session, workload, generator):
    payments = [(operation, result) for operation, result in workload.confirmed if operation["kind"] == "OPERATION_KIND_TRANSFER"]
    receipt_file, genesis_file = session.network_directory / "receipt.json", session.network_directory / "genesis.json"
    for operation, result in generator.sample(payments, RECEIPT_COUNT):
        payment = "--from", operation["chain"], "--id", result["firstId"] or operation["id"]
        session.run_command("receipt", *payment, "--leg", generator.randrange(len(operation["legs"])), "--output", receipt_file)
        session.record["receipts"].append(
            session.run_command("receipt", "verify", receipt_file, "--genesis", genesis_file, uses_network=False)
        )
        receipt_file.unlink()


def collect_closing(session, name, time_ms, *flags):
    """Close the ledger at time_ms, record the result, and return the closing's file."""
    closing, balances, restrictions = (session.network_directory / f"{name}.{suffix}" for suffix in ("closing", "balances", "restrictions"))
    time_text = datetime.datetime.fromtimestamp(time_ms // 1000, datetime.UTC).strftime(f"%FT%T.{time_ms % 1000:03}Z")
    outputs = "--save", closing, "--balances", balances, "--restrictions", restrictions
    session.run_command("audit", "--node-timeout=60s", "--at", time_text, *outputs, *flags)
    session.record["closings"].append(
        {
            "time_ms": time_ms,
            "digest": hashlib.sha256(closing.read_bytes()).hexdigest(),
            "balances": list(csv.reader(balances.read_text().splitlines()))[1:],
            "restrictions": list(csv.reader(restrictions.read_text().splitlines()))[1:],
        }
    )
    return closing


def collect_reports(session, workload):
    generator = session.create_random("reports")
    collect_receipts(session, workload, generator)
    timestamps_ms = sorted({batch["timestampMs"] for batch in session.record["batches"][0]})
    first_ms, second_ms = sorted(generator.sample(timestamps_ms[:-1], 2))
    first_closing = collect_closing(session, "first", first_ms)
    collect_closing(session, "continued", second_ms, "--since", first_closing)
    collect_closing(session, "independent", second_ms)

    def verify_archive(node):
        try:
            return session.run_command("archive", "verify", "--config", Path(node["directory"], "config.toml"), uses_network=False)
        except ProgressError as error:  # A wiped archive fills its history in the background.
            session.log_message(str(error)[-300:])
            return None

    for node in session.nodes:
        if node.get("archive"):
            report = session.wait_until(f"the verification of {node['name']}", lambda node=node: verify_archive(node))
            session.record["verified_batches"] += report["partitions"]


def find_closing_errors(record, ledger, closing):
    heights = [bisect.bisect_left(batches, closing["time_ms"], key=lambda batch: batch["timestampMs"]) for batches in record["batches"]]
    states = {chain: ledger.get_state(chain, heights[ledger.get_partition(chain)]) for chain in list(ledger.states)}
    balances = {int(chain): int(balance) for chain, balance in closing["balances"]}
    if wrong_chains := [chain for chain, state in states.items() if state.owner and balances.get(chain) != state.balance]:
        yield f"the balances of chains {wrong_chains} are wrong"
    restrictions = {int(chain): (status.upper(), int(held)) for chain, status, held in closing["restrictions"]}
    for chain, state in states.items():
        expected = state.status, state.advance_time(closing["time_ms"] - 1).compute_held_amount()
        if (actual := restrictions.get(chain, ("ACTIVE", 0))) != expected:
            yield f"chain {chain} has the status and held amount {actual}, expected {expected}"


def check_reports(record, ledger, counts):
    """Receipts and closings agree with the model, a continued closing equals one from genesis, and archives re-execute the same batches."""
    for receipt in record["receipts"]:
        key, (leg,) = (int(receipt["sender"]), receipt["id"]), receipt["legs"]
        paid_leg, outcome = ledger.executions[key].legs[leg["index"]], ledger.leg_outcomes[*key, leg["index"]]
        counts[f"receipts {leg['status']}"] += 1
        if (int(leg["recipient"]), int(leg["amount"]), leg["status"].upper()) != (
            paid_leg["recipient"],
            paid_leg["amount"],
            outcome.status,
        ):
            yield f"the receipt {receipt} differs from {paid_leg} and {outcome}"
    for closing in record["closings"]:
        counts["closings"] += 1
        yield from (f"at {closing['time_ms']}, {error}" for error in find_closing_errors(record, ledger, closing))
    # A closing that continues one from before the upgrade lacks the owners.
    is_version_4 = record["committees"][0]["protocolVersion"] >= 4
    if is_version_4 and len({closing["digest"] for closing in record["closings"][1:]}) > 1:
        yield "the continued closing differs from the one from genesis"
    for item in record["verified_batches"]:
        counts["verified batches"] += item["batch_height"]
        if record["batches"][item["partition"]][item["batch_height"] - 1]["hash"] != item["header_hash"]:
            yield f"an archive has verified another history: {item}"
