"""One check for each group of promises. Each takes the record and its Ledger, counts its evidence, and yields violations."""

import base64
import bisect
import collections
import itertools
import uuid

import formats
from formats import get_kind
from readers import summarize_block
from session import CHAIN_COUNT, GENESIS_BALANCE

# A node is stale once its batch is 4 s plus the clock skew bound old.
MAX_CURRENT_AGE_MS = 9000
# A leader can raise a batch's timestamp a little above its clock.
TIMESTAMP_TOLERANCE_MS = 100
LARGE_BATCH_OPERATIONS = 16
BALANCE_FIELDS = ("balance", "held", "status", "height", "batchHeight")


def get_reason(result):
    return (result.get("error") or {}).get("reason", "").removeprefix("ERROR_REASON_")


def list_calls(record, *methods):
    return [call for call in record["calls"] if call["method"] in methods]


def check_certificates(record, _ledger, counts):
    """Each partition is one sequence of linked batches, each with the valid commit votes of a quorum."""
    for partition, batches in enumerate(record["batches"]):
        for height, (parent, batch) in enumerate(itertools.pairwise([None, *batches]), 1):
            name, keys = (
                f"batch {height} of partition {partition}",
                [item["key"] for item in record["committees"][batch["epoch"]]["members"]],
            )
            if batch["height"] != height or (
                parent and (batch["parentHash"] != parent["hash"] or batch["timestampMs"] < parent["timestampMs"])
            ):
                yield f"{name} from {batch['source']} does not follow its parent"
            voters = {
                member for member, *vote in batch["votes"] if formats.verify_commit_vote(record["network_id"], batch, keys[member], *vote)
            }
            if batch["hash"] != batch["header_hash"] or len(voters) < len(keys) - (len(keys) - 1) // 3:
                yield f"{name} has no valid certificate"
            counts["certificates"] += 1
            counts["large batches"] += sum(len(block["operations"]) for block in batch["blocks"]) >= LARGE_BATCH_OPERATIONS


def check_execution(_record, ledger, counts):
    """Every block has the signers, results and messages of the model, which includes the account rules."""
    counts.update(ledger.counts)
    yield from ledger.violations


def check_delivery(_record, ledger, counts):
    """Each message is consumed exactly once and in its sender's order, and the balances add up to the supply."""
    for pair in ledger.sent.keys() | ledger.consumed.keys():
        for index, (sent, consumed) in enumerate(itertools.zip_longest(ledger.sent[pair], ledger.consumed[pair])):
            counts["messages"] += 1
            if not sent or not consumed or sent[0] != consumed[0] or sent[1] > consumed[1]:
                yield f"message {index} from chain {pair[0]} to {pair[1]}: sent {sent}, consumed {consumed}"
                break
    if (total := sum(states[-1].balance for states in ledger.states.values())) != CHAIN_COUNT * GENESIS_BALANCE:
        yield f"the balances add up to {total}, expected {CHAIN_COUNT * GENESIS_BALANCE}"


def combine_statuses(statuses):
    if not statuses or "SENT" in statuses:
        return "SENT"
    return statuses[0] if len(set(statuses)) == 1 else "PARTIALLY_REFUNDED"


def find_credit_error(ledger, leg_key, credit, end_ms):
    """Compare a CreditResult or a PaymentLeg that was received at end_ms with the outcome of its leg."""
    status, outcome = credit["status"].removeprefix("STATUS_"), ledger.leg_outcomes.get(leg_key)
    if status in ("SENT", "UNSPECIFIED"):
        return None
    if not outcome or status != outcome.status or outcome.timestamp_ms > end_ms + TIMESTAMP_TOLERANCE_MS:
        return f"leg {leg_key} is {status} at {end_ms}, expected {outcome}"
    if status == "CREDITED" and (
        credit.get("blockHeight", 0) not in (0, outcome.block_height) or 0 < credit.get("batchHeight", 0) < outcome.batch_height
    ):
        return f"leg {leg_key} has other heights than {outcome}"
    return None


def find_result_error(ledger, operation, attempt):
    result, chain = attempt["result"], operation["chain"]
    execution, status = ledger.executions.get((chain, operation["id"])), result["status"].removeprefix("STATUS_")
    if not execution or execution.signature != operation["signature"]:
        return "the operation is in no block"
    if result["blockHeight"] != execution.block_height or result["batchHeight"] not in (0, execution.batch_height):
        return f"its heights differ from {execution}"
    decline_reason = execution.decline_reason.replace("repeated", "")
    if (status == "DECLINED", result["declineReason"], result["firstId"]) != (bool(decline_reason), decline_reason, execution.first_id):
        return f"its result differs from {execution}"
    if decline_reason:
        return None
    if get_kind(operation) != "TRANSFER" and "error" not in result and result["payout"] != execution.legs:
        return f"its payout differs from {execution}"
    paying_id = execution.first_id or operation["id"]
    leg_count = len(ledger.executions[chain, paying_id].legs)
    outcomes = [ledger.leg_outcomes.get((chain, paying_id, leg)) for leg in range(leg_count)]
    final_status = combine_statuses([outcome.status if outcome else "SENT" for outcome in outcomes])
    if status != final_status and (status != "SENT" or (attempt["wait"] == "WAIT_CREDITED" and "error" not in result)):
        return f"its status is {status}, expected {final_status}"
    credits = result["credits"] or [{"status": result["status"]}] * leg_count
    return next(
        filter(None, (find_credit_error(ledger, (chain, paying_id, leg), credit, attempt["end_ms"]) for leg, credit in enumerate(credits))),
        None,
    )


def has_status(attempt):
    return attempt["result"].get("status", "STATUS_UNSPECIFIED") != "STATUS_UNSPECIFIED"


def check_results(record, ledger, counts):
    """Every status, also that of a retry or a repeated idempotency key, is that of the certified blocks."""
    for attempt in filter(has_status, record["attempts"]):
        counts[attempt["result"]["status"]] += 1
        if error := find_result_error(ledger, record["operations"][attempt["signature"]]["operation"], attempt):
            yield f"{error}: {attempt}"


def count_batches_until(record, partition, timestamp_ms):
    return bisect.bisect_right(record["batches"][partition], timestamp_ms, key=lambda batch: batch["timestampMs"])


def list_owners(record, ledger, chain, call):
    """Return the owners of chain from the last batch that a client had before call until its end."""
    batches, end_ms = record["batches"][ledger.get_partition(chain)], call["end_ms"] + TIMESTAMP_TOLERANCE_MS
    first = bisect.bisect_left(batches, call["start_ms"], key=lambda batch: batch["source"]["end_ms"])
    last = count_batches_until(record, ledger.get_partition(chain), end_ms)
    start_ms = batches[first - 1]["timestampMs"] if first else 0
    return {
        ledger.get_state(chain, height).advance_time(time_ms).owner for height in range(first, last + 1) for time_ms in (start_ms, end_ms)
    }


def find_refusal_error(record, ledger, attempt, confirmation_times_ms):
    """confirmation_times_ms has the first time at which a client had each result, by chain and ID, and by chain for an opening."""
    submitted = record["operations"][attempt["signature"]]
    operation, reason, error = submitted["operation"], get_reason(attempt["result"]), attempt["result"]["error"]
    chain = operation["chain"]
    execution = ledger.executions.get((chain, operation["id"]))
    has_executed = execution and execution.signature == operation["signature"]

    def was_confirmed(key):
        return confirmation_times_ms.get(key, attempt["start_ms"]) < attempt["start_ms"]

    if has_executed and error.get("effect") == "ERROR_EFFECT_FINAL":
        return f"a final error, although the operation is {execution}"
    if has_executed and was_confirmed((chain, operation["id"])) and not error["retryable"] and reason != "OUTCOME_UNKNOWN":
        return f"a retry is refused, although the operation is {execution}"
    if reason == "CONFLICT" and not execution:
        return "no other operation has executed with this ID"
    if reason == "UNKNOWN_CHAIN" and was_confirmed(chain):
        return "the chain was open"
    if reason == "UNKNOWN_RECIPIENT" and all(
        was_confirmed(leg["recipient"]) for leg in operation.get("legs") or [{"recipient": operation["target"]}]
    ):
        return "every recipient was open"
    if reason == "UNKNOWN_HOLD" and was_confirmed((chain, operation["hold"])) and (chain, operation["hold"]) in ledger.hold_ends_ms:
        return "the hold had been created"
    if reason == "HOLD_NOT_OPEN" and ledger.hold_ends_ms.get((chain, operation["hold"]), 0) > attempt["end_ms"] + TIMESTAMP_TOLERANCE_MS:
        return "the hold ends later"
    is_owner_operation = get_kind(operation) in ("TRANSFER", "CREATE_HOLD", "SET_RECORD", "CHANGE_OWNER", "CANCEL_RECOVERY")
    if reason == "INVALID_SIGNATURE" and is_owner_operation and list_owners(record, ledger, chain, attempt) == {submitted["signer"]}:
        return "the owner has signed it"
    return None


def check_refusals(record, ledger, counts):
    """FINAL and NOT_APPLIED are true, and a refusal that depends on state reflects every earlier result."""
    confirmation_times_ms, possibly_applied = dict.fromkeys(range(CHAIN_COUNT), 0), set()
    for attempt in sorted(record["attempts"], key=lambda attempt: attempt["end_ms"]):
        operation = record["operations"][attempt["signature"]]["operation"]
        if has_status(attempt):
            confirmation_times_ms.setdefault((operation["chain"], operation["id"]), attempt["end_ms"])
            confirmation_times_ms.setdefault(operation["chain"], attempt["end_ms"])
        if has_status(attempt) or attempt["result"]["error"].get("effect") not in ("ERROR_EFFECT_NOT_APPLIED", "ERROR_EFFECT_FINAL"):
            possibly_applied.add(attempt["signature"])
    for attempt in itertools.filterfalse(has_status, record["attempts"]):
        counts[get_reason(attempt["result"])] += 1
        if error := find_refusal_error(record, ledger, attempt, confirmation_times_ms):
            yield f"{error}: {record['operations'][attempt['signature']]['operation']} {attempt}"
    for key, execution in ledger.executions.items():
        if execution.signature not in possibly_applied:
            yield f"operation {key} is {execution}, although every attempt was not applied"


def describe_state(state, version):
    """Return the fields of a Chain or a Balance that the model determines."""
    fields = {
        "balance": state.balance,
        "owner": state.owner,
        "held": state.compute_held_amount(),
        "recoveredOwner": state.recovered_owner,
        "holds": [hold for _, hold in sorted(state.holds.items())],
        "recoveryTimeMs": state.recovery_time_ms,
        "subscribers": sorted(state.subscribers),
        "approvedSubscribers": sorted(state.approved),
    }
    if version >= 4:
        fields["status"] = f"CHAIN_STATUS_{state.status}"
    if state.block_hash:
        fields |= {"height": state.height, "blockHash": state.block_hash, "batchHeight": state.batch_height}
    return fields


def list_read_chains(call):
    """Return (chain ID, Chain or Balance) for each chain in the response of a read."""
    response = call["response"]
    chains = [response["chain"]] if "chain" in response else [item.get("chain", item) for item in response.get("chains", [])]
    pairs = [(int(chain["id"]), chain) for chain in chains] + [(item["chain"], item) for item in response.get("balances", [])]
    return [pair for pair in pairs if pair[0] != formats.ADMIN_CHAIN]


def find_state_errors(record, ledger, call, counts):
    position = call["response"]["position"]
    batches = record["batches"][position["partition"]]
    if position["batchHeight"] > len(batches):
        yield "the batch is not certified"
        return
    if position["batchHeight"] == 0:
        return
    batch = batches[position["batchHeight"] - 1]
    if batch["timestampMs"] != position["timestampMs"]:
        yield f"the batch has the timestamp {batch['timestampMs']}"
    for chain, actual in list_read_chains(call):
        state = ledger.get_state(chain, batch["height"]).advance_time(batch["timestampMs"])
        counts["chain states"] += 1
        if actual.get("error"):
            if get_reason(actual) == "UNKNOWN_CHAIN" and state.owner:
                yield f"chain {chain} is open"
            continue
        if state.owner is None:
            if actual["balance"] or not state.height:
                yield f"chain {chain} is not open"
            continue
        expected = describe_state(state, batch["version"])
        # The conversion changes each state hash without a block, in the state after the last batch of version 3.
        next_version = batches[min(batch["height"], len(batches) - 1)]["version"]
        if state.version == next_version:
            expected["stateHash"] = state.state_hash
        if call["method"] == "GetBalances":
            expected = {name: value for name, value in expected.items() if name in BALANCE_FIELDS}
        if differences := {name: value for name, value in expected.items() if actual.get(name) != value}:
            yield f"chain {chain} differs from {differences}"
    if call["method"] == "ListChains":
        listed_chains = dict(list_read_chains(call))
        for chain in list(ledger.states):
            if (
                ledger.get_partition(chain) == batch["partition"]
                and ledger.get_state(chain, batch["height"]).owner
                and chain not in listed_chains
            ):
                yield f"chain {chain} is missing"
    if call["method"] == "GetRecord":
        value = ledger.get_state(call["request"]["chain"], batch["height"]).records.get(call["request"]["key"])
        if call["response"]["value"] != value:
            yield f"the record is {value}"


def check_reads(record, ledger, counts):
    """Every node, restored or not, shows the model's state and the certified state hash at its position, which is recent."""
    for call in record["calls"]:
        if "response" not in call or "position" not in call["response"]:
            continue
        position, options = call["response"]["position"], call["request"].get("options", {})
        counts[call["method"]] += 1
        counts["stale answers"] += position["stale"]
        errors = list(find_state_errors(record, ledger, call, counts))
        if position["batchHeight"] < options.get("minBatchHeight", 0):
            errors.append("the position is below min_batch_height")
        if position["validator"] != call["validator"]:
            errors.append("another validator has answered")
        if not options.get("allowStale") if position["stale"] else position["timestampMs"] < call["start_ms"] - MAX_CURRENT_AGE_MS:
            errors.append("the answer is stale")
        if errors:
            yield f"{errors}: {call}"


def list_acknowledgements(record, ledger):
    """Yield (source, partition, batch height, chains) for each answer that shows a batch. source has the node and end_ms."""
    for attempt in record["attempts"]:
        if height := attempt["result"].get("batchHeight"):
            chain = record["operations"][attempt["signature"]]["operation"]["chain"]
            yield attempt, ledger.get_partition(chain), height, [chain]
    for call in record["calls"]:
        response, request = call.get("response"), call["request"]
        if response and "position" in response:
            chains = [chain for chain, item in list_read_chains(call) if not item.get("error")] or [request.get("chain")]
            yield call, response["position"]["partition"], response["position"]["batchHeight"], chains
        elif response and call["method"] == "GetBlock":
            yield call, ledger.get_partition(request["chain"]), request["batchHeight"], [request["chain"]]
        elif response and call["method"] == "GetPayment":
            yield call, ledger.get_partition(request["sender"]), response["payment"]["batchHeight"], [request["sender"]]
        elif response and call["method"] == "WaitCredits" and response["results"][0]["status"] == "STATUS_CREDITED":
            recipient = request["queries"][0]["recipient"]
            yield call, ledger.get_partition(recipient), response["results"][0]["batchHeight"], [recipient]
    for watch in record["watches"]:
        for update in watch["updates"]:
            yield update, ledger.get_partition(update["chain"]), update["batch_height"], [update["chain"]]
    for item in record["streamed_batches"]:
        yield item, item["partition"], item["height"], item["chains"]
    for batch in itertools.chain(*record["batches"]):
        yield batch["source"], batch["partition"], batch["height"], [block["chain"] for block in batch["blocks"]]


class Acknowledgements:
    """The batches that each validator has shown on any of its nodes, by partition and time."""

    def __init__(self, record, ledger):
        self.events, self.maxima = collections.defaultdict(list), {}
        for source, partition, height, _ in list_acknowledgements(record, ledger):
            if not source["is_archive"]:
                self.events[source["key"], partition].append((source["end_ms"], height, source))
        for key, events in self.events.items():
            events.sort(key=lambda event: event[0])
            self.maxima[key] = list(itertools.accumulate(events, lambda best, event: event if event[1] > best[1] else best))

    def find_highest(self, call, partition):
        """Return the highest batch height that the validator of call had shown before it, and the source of that answer."""
        key = call["key"], partition
        earlier_count = bisect.bisect_left(self.events[key], call["start_ms"], key=lambda event: event[0])
        return self.maxima[key][earlier_count - 1][1:] if earlier_count else (0, None)


def check_monotonic_reads(record, ledger, counts):
    """No node of a validator shows a position below a batch that any of its nodes had shown before the request."""
    acknowledgements = Acknowledgements(record, ledger)
    for call in record["calls"]:
        if "position" in call.get("response", ()):
            position = call["response"]["position"]
            height, source = acknowledgements.find_highest(call, position["partition"])
            counts["reads"] += bool(source)
            if height > position["batchHeight"]:
                yield f"{call['validator']} shows {position} at {call['start_ms']} after batch {height} in {source}"


def check_denials(record, ledger, counts):
    """No node denies a chain, record, block or payment of genesis or of a batch that its validator had shown before the request."""
    acknowledgements = Acknowledgements(record, ledger)
    for call in list_calls(record, "GetChain", "GetChains", "GetRecord", "GetBlock", "GetPayment", "StreamStatement"):
        request, reason = call["request"], get_reason(call)
        if reason not in ("UNKNOWN_CHAIN", "NOT_FOUND"):
            continue
        counts[f"{call['method']} {reason}"] += 1
        chains = request.get("chains") or [request.get("chain", request.get("sender"))]
        partition = ledger.get_partition(chains[0])
        first = max(acknowledgements.find_highest(call, partition)[0], request.get("options", {}).get("minBatchHeight", 0))
        if reason == "UNKNOWN_CHAIN":
            exists = all(ledger.get_state(chain, first).owner for chain in chains)
        elif call["method"] == "GetRecord":
            last = count_batches_until(record, partition, call["end_ms"] + TIMESTAMP_TOLERANCE_MS)
            exists = all(ledger.get_state(chains[0], height).records.get(request["key"]) for height in range(first, max(first, last) + 1))
        elif call["method"] == "GetPayment":
            execution = ledger.executions.get((chains[0], request["id"]))
            exists = execution and execution.batch_height <= first
        else:
            exists = request.get("batchHeight", 0) <= first
        if exists:
            yield f"a denial after batch {first}: {call}"


def check_fail_stop(record, ledger, counts):
    """From a reported stop until its restart, a validator answers nothing and votes for nothing that concerns the stopped chains."""
    acknowledgements = list(list_acknowledgements(record, ledger))
    for outage in record["outages"]:
        counts["refused calls"] += sum(
            call["key"] == outage["key"] and outage["start_ms"] < call["start_ms"] < outage["end_ms"] and "error" in call
            for call in record["calls"]
        )
        for source, partition, height, chains in acknowledgements:
            if source["key"] != outage["key"] or partition not in outage["partitions"] or outage["chain"] not in (None, *chains):
                continue
            # A stream's response has no start, but it cannot precede its batch.
            batches = record["batches"][partition]
            start_ms = source.get("start_ms") or (batches[height - 1]["timestampMs"] if 0 < height <= len(batches) else 0)
            if outage["start_ms"] < start_ms and source["end_ms"] < outage["end_ms"]:
                yield f"an answer during {outage}: {source}"
        for batch in itertools.chain(*(record["batches"][partition] for partition in outage["partitions"])):
            # A batch that is proposed before the restart can be certified after it, but no client then has it before the restart.
            is_during_outage = (
                outage["start_ms"] + TIMESTAMP_TOLERANCE_MS < batch["timestampMs"] and batch["source"]["end_ms"] < outage["end_ms"]
            )
            if is_during_outage and outage["chain"] in (None, *(block["chain"] for block in batch["blocks"])):
                counts["certificates"] += 1
                members = record["committees"][batch["epoch"]]["members"]
                if any(
                    members[member]["key"] == outage["key"] and outage["chain"] not in excluded for member, excluded, _ in batch["votes"]
                ):
                    yield f"a vote for batch {batch['height']} of partition {batch['partition']} during {outage}"


def check_watches(record, ledger, counts):
    """A watcher that resumes with its tokens on any node gets each block once and in order, and no cursor passes a block."""
    for watch in record["watches"]:
        received = collections.defaultdict(list)
        for update in watch["updates"]:
            chain = update["chain"]
            received[chain] += [(update["batch_height"], block) for block in update["blocks"]]
            if len(received[chain]) != bisect.bisect_right(ledger.blocks[chain], update["batch_height"], key=lambda item: item[0]):
                yield f"{watch['method']} has sent {len(received[chain])} blocks up to {update}"
                break
        for chain in watch["chains"]:
            counts[watch["method"]] += len(received[chain])
            expected = [(height, summarize_block(block)) for height, block in ledger.blocks[chain]]
            last_active_index = max((index for index, (_, block) in enumerate(expected) if block[2] or block[3]), default=-1)
            if received[chain] != expected[: max(len(received[chain]), last_active_index + 1)]:
                yield f"the {len(received[chain])} blocks of chain {chain} from {watch['method']} differ from its {len(expected)} certified ones"


def find_payment_error(ledger, call):
    key = call["request"]["sender"], call["request"]["id"]
    if "error" in call:
        return "the operation has executed" if get_reason(call) == "EXPIRED" else None
    payment, execution = call["response"]["payment"], ledger.executions.get(key)
    legs = [{name: leg[name] for name in ("recipient", "amount", "via", "reference") if name in leg} for leg in payment["legs"]]
    if not execution or (payment["blockHeight"], payment["batchHeight"]) != (execution.block_height, execution.batch_height):
        return f"expected {execution}"
    if execution.first_id or payment["firstId"]:
        return None if (payment["status"], payment["firstId"]) == ("STATUS_REPEATED", execution.first_id) else f"expected {execution}"
    if legs != execution.legs:
        return f"expected {execution}"
    expected_status = combine_statuses([leg["status"].removeprefix("STATUS_") for leg in payment["legs"]])
    if payment["status"] != f"STATUS_{expected_status}":
        return f"expected the status {expected_status}"
    return next(filter(None, (find_credit_error(ledger, (*key, leg["index"]), leg, call["end_ms"]) for leg in payment["legs"])), None)


def find_credit_query_error(ledger, call):
    query, result = call["request"]["queries"][0], call["response"]["results"][0]
    if get_reason(result) == "NOT_FOUND":
        return "the leg was sent"
    operation_id = str(uuid.UUID(bytes=base64.b64decode(query["operationId"])))
    return find_credit_error(ledger, (query["payer"], operation_id, query["leg"]), result, call["end_ms"])


def find_block_error(ledger, call):
    expected = [
        summarize_block(block) for _, block in ledger.blocks[call["request"]["chain"]] if block["height"] == call["request"]["height"]
    ]
    return None if expected == [summarize_block(call["response"]["block"])] else f"expected {expected}"


def find_statement_error(ledger, call):
    request, all_rows = call["request"], ledger.rows[call["request"]["chain"]]
    first, last = (bisect.bisect_left(all_rows, request[name], key=lambda row: row.timestamp_ms) for name in ("fromMs", "toMs"))
    expected = [tuple(row) for row in all_rows[first:last] if request.get("reference", row.reference) == row.reference]
    rows = [
        (row["timestampMs"], get_kind(row), row["operationId"], row["leg"], row["amount"], row["balance"], row["reference"])
        for response in call["response"]
        for row in response["rows"]
    ]
    opening_balances = {response["period"]["openingBalance"] for response in call["response"] if "period" in response}
    expected_balance = all_rows[first - 1].balance if first else GENESIS_BALANCE
    return None if (rows, opening_balances) == (expected, {expected_balance}) else f"expected the balance {expected_balance} and {expected}"


def check_lookups(record, ledger, counts):
    """Payments, credits, blocks and statements agree with the model, on every node and after pruning."""
    finders = {
        "GetPayment": find_payment_error,
        "WaitCredits": find_credit_query_error,
        "GetBlock": find_block_error,
        "StreamStatement": find_statement_error,
    }
    for call in list_calls(record, *finders):
        if "response" in call or call["method"] == "GetPayment":
            counts[call["method"]] += "response" in call
            if error := finders[call["method"]](ledger, call):
                yield f"{error}: {call}"


def check_progress(record, _ledger, counts):
    """After each fault, every node is ready and payments settle. No node sees conflicting votes, and the audit passes."""
    counts.update(name for item in record["faults"] for name, _ in item["faults"])
    yield from record["failures"]


CHECKS = (
    check_progress,
    check_certificates,
    check_execution,
    check_delivery,
    check_results,
    check_refusals,
    check_reads,
    check_monotonic_reads,
    check_denials,
    check_fail_stop,
    check_watches,
    check_lookups,
)
