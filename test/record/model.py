"""Executes the recorded blocks again, by the rules of docs/internals/version-4.md and account-rules.md."""

import bisect
import collections
import dataclasses

import formats
from formats import get_kind
from session import GENESIS_BALANCE, OPERATION_TTL_SECONDS, RELAYS

CONTROLLER_KINDS = ("FREEZE", "UNFREEZE", "RECOVER_OWNER", "CLOSE_CHAIN")
# A block of version 4 has 8 bytes of its parent's hash.
VERSION_4_LINK_DIGITS = 16
# A Message is one hop. final_recipient is None unless a relay is to forward it, or has.
Message = collections.namedtuple("Message", "sender recipient kind id payer leg amount final_recipient data")
Row = collections.namedtuple("Row", "timestamp_ms kind id leg amount balance reference")
Execution = collections.namedtuple("Execution", "signature decline_reason first_id legs block_height batch_height timestamp_ms")
# status is CREDITED or REFUNDED, and chain has decided it.
LegOutcome = collections.namedtuple("LegOutcome", "status chain block_height batch_height timestamp_ms")


@dataclasses.dataclass(frozen=True)
class State:
    """A chain after one block. owner is None until it is opened. The dictionaries are never modified."""

    owner: str | None = None
    is_relay: bool = False
    balance: int = 0
    status: str = "ACTIVE"
    holds: dict = dataclasses.field(default_factory=dict)
    recovered_owner: str = ""
    recovery_time_ms: int = 0
    subscribers: frozenset = frozenset()
    approved: frozenset = frozenset()
    records: dict = dataclasses.field(default_factory=dict)
    height: int = 0
    batch_height: int = 0
    block_hash: str = ""
    state_hash: str = ""
    version: int = 0

    def compute_held_amount(self):
        return sum(leg["amount"] for hold in self.holds.values() for leg in hold["legs"])

    def advance_time(self, timestamp_ms):
        state = dataclasses.replace(self, holds={key: hold for key, hold in self.holds.items() if hold["deadlineMs"] >= timestamp_ms})
        if 0 < self.recovery_time_ms <= timestamp_ms:
            return dataclasses.replace(state, owner=self.recovered_owner, recovered_owner="", recovery_time_ms=0)
        return state


def convert_message(message):
    return Message(
        message["sender"],
        message["recipient"],
        get_kind(message),
        message["operationId"],
        message["payer"],
        message["leg"],
        message["amount"],
        message.get("finalRecipient"),
        message["data"],
    )


class Ledger:
    """The result of every recorded batch. violations lists the blocks that differ from the model."""

    def __init__(self, record):
        self.record, self.violations, self.counts = record, [], collections.Counter()
        self.states = collections.defaultdict(lambda: [State()])
        for chain, owner in enumerate(record["genesis_owners"]):
            self.states[chain] = [State(owner, chain in RELAYS, GENESIS_BALANCE)]
        self.blocks, self.rows = collections.defaultdict(list), collections.defaultdict(list)
        # Both have lists of (Message, timestamp) by sender and recipient.
        self.sent, self.consumed = collections.defaultdict(list), collections.defaultdict(list)
        self.executions, self.leg_outcomes, self.key_uses, self.hold_ends_ms = {}, {}, {}, {}
        for batches in record["batches"]:
            for batch in batches:
                for block in batch["blocks"]:
                    if block["chain"] != formats.ADMIN_CHAIN:
                        BlockExecution(self, batch, block).execute_block()

    def get_partition(self, chain):
        return formats.compute_partition(chain, len(self.record["batches"]))

    def get_state(self, chain, batch_height):
        states = self.states[chain]
        return states[bisect.bisect_right(states, batch_height, key=lambda state: state.batch_height) - 1]


class BlockExecution:
    def __init__(self, ledger, batch, block):
        self.ledger, self.batch, self.block = ledger, batch, block
        self.chain, self.timestamp_ms = block["chain"], batch["timestampMs"]
        self.state, self.outgoing = ledger.states[self.chain][-1], []

    def report_violation(self, message):
        self.ledger.violations.append(f"chain {self.chain}, block {self.block['height']} in batch {self.batch['height']}: {message}")

    def update_state(self, **changes):
        self.state = dataclasses.replace(self.state, **changes)

    def execute_block(self):
        block, previous = self.block, self.state
        for message in map(convert_message, block["consumed"]):
            self.ledger.consumed[message.sender, self.chain].append((message, self.timestamp_ms))
            self.consume_message(message)
        if block["operations"]:
            self.state = self.state.advance_time(self.timestamp_ms)
        for executed in block["operations"]:
            self.execute_operation(executed)
        outgoing = list(map(convert_message, block["outgoing"]))
        if outgoing != self.outgoing:
            self.report_violation(f"it sends {outgoing}, expected {self.outgoing}")
        for message in outgoing:
            self.ledger.sent[self.chain, message.recipient].append((message, self.timestamp_ms))
        if block["height"] == 0 and self.state.owner is None:
            return  # The partition has refunded credits for a chain that is not open.
        link_length = VERSION_4_LINK_DIGITS if self.batch["version"] >= 4 else len(previous.block_hash)
        is_linked = block["height"] == previous.height + 1 and block["previousHash"][:link_length] == previous.block_hash[:link_length]
        if previous.block_hash and not is_linked:
            self.report_violation(f"it does not follow block {previous.height}")
        self.update_state(
            height=block["height"],
            batch_height=self.batch["height"],
            block_hash=block["hash"],
            state_hash=block["stateHash"],
            version=self.batch["version"],
        )
        self.ledger.states[self.chain].append(self.state)
        self.ledger.blocks[self.chain].append((self.batch["height"], block))

    def change_balance(self, row_kind, message, sign):
        self.update_state(balance=self.state.balance + sign * message.amount)
        row = Row(self.timestamp_ms, row_kind, message.id, message.leg, message.amount, self.state.balance, message.data)
        self.ledger.rows[self.chain].append(row)

    def settle_leg(self, message, status):
        outcome = LegOutcome(status, self.chain, self.block["height"], self.batch["height"], self.timestamp_ms)
        self.ledger.leg_outcomes[message.payer, message.id, message.leg] = outcome
        self.ledger.counts[f"legs {status}"] += 1

    def consume_message(self, message):
        state = self.state
        takes_credits = state.owner is not None and state.status != "CLOSED"
        if message.kind == "CREDIT" and takes_credits and message.final_recipient is None:
            self.change_balance("RECEIVED", message, 1)
            self.settle_leg(message, "CREDITED")
        elif message.kind == "CREDIT" and takes_credits and state.is_relay:
            self.outgoing.append(message._replace(sender=self.chain, recipient=message.final_recipient, final_recipient=None))
            self.outgoing += [message._replace(sender=self.chain, recipient=chain, kind="EVENT") for chain in sorted(state.subscribers)]
        elif message.kind == "CREDIT":
            self.outgoing.append(message._replace(sender=self.chain, recipient=message.payer, kind="REFUND", final_recipient=None))
            self.settle_leg(message, "REFUNDED")
        elif message.kind == "REFUND":
            self.change_balance("REFUND_RECEIVED", message, 1)
        elif message.kind == "SUBSCRIBE" and (not state.is_relay or message.sender in state.approved):
            self.update_state(subscribers=state.subscribers | {message.sender})
        elif message.kind == "UNSUBSCRIBE":
            self.update_state(subscribers=state.subscribers - {message.sender})

    def get_required_signer(self, operation):
        kind, committee = get_kind(operation), self.ledger.record["committees"][self.batch["epoch"]]
        if kind in CONTROLLER_KINDS:
            return committee["controllerKey"]
        if kind in ("CAPTURE_HOLD", "VOID_HOLD"):
            return self.state.holds.get(operation["hold"], {}).get("resolver")
        return committee["registrarKey"] if kind == "OPEN_CHAIN" else self.state.owner

    def execute_operation(self, executed):
        operation, ledger = executed["operation"], self.ledger
        name, submitted = f"{get_kind(operation)} {operation['id']}", ledger.record["operations"].get(operation["signature"])
        if not submitted or formats.encode_signed_fields(submitted["operation"]) != formats.encode_signed_fields(operation):
            return self.report_violation(f"no client has signed {name}")
        if submitted["signer"] != (signer := self.get_required_signer(operation)):
            return self.report_violation(f"{name} is signed by {submitted['signer']}, expected {signer or 'an open hold or chain'}")
        if (self.chain, operation["id"]) in ledger.executions:
            self.report_violation(f"{name} executes twice")
        if abs(self.timestamp_ms - formats.get_id_time_ms(operation["id"])) > OPERATION_TTL_SECONDS * 1000:
            self.report_violation(f"{name} executes outside its lifetime")
        decline_reason, first_id = self.find_decline_reason(operation)
        if self.batch["version"] < 4 and not decline_reason and executed["declineReason"] == "quota_exceeded":
            decline_reason = "quota_exceeded"  # The model does not count placeholders.
        legs = [] if decline_reason else self.apply_operation(operation)
        expected = decline_reason, first_id, [] if get_kind(operation) == "TRANSFER" else legs
        if (actual := (executed["declineReason"], executed["firstId"], executed["payout"])) != expected:
            self.report_violation(f"{name} has the decline reason, first ID and payout {actual}, expected {expected}")
        for index, leg in enumerate(legs):
            recipient, final_recipient = (leg["via"], leg["recipient"]) if "via" in leg else (leg["recipient"], None)
            credit = Message(
                self.chain, recipient, "CREDIT", operation["id"], self.chain, index, leg["amount"], final_recipient, leg["reference"]
            )
            self.outgoing.append(credit)
            self.change_balance("SENT", credit, -1)
        ledger.counts[f"{get_kind(operation)} {decline_reason or 'applied'}"] += 1
        ledger.executions[self.chain, operation["id"]] = Execution(
            operation["signature"], decline_reason, first_id, legs, self.block["height"], self.batch["height"], self.timestamp_ms
        )

    def find_decline_reason(self, operation):
        """Return the decline reason, which is empty for an applied operation, and the ID that has used the idempotency key."""
        kind, state = get_kind(operation), self.state
        first, expiry_ms = self.ledger.key_uses.get((self.chain, operation["idempotencyKey"]), (None, 0))
        if self.timestamp_ms < expiry_ms:
            is_equal = all(first[name] == operation[name] for name in ("kind", "legs", "resolver"))
            return "repeated" if is_equal else "key_conflict", first["id"]
        if state.status == "CLOSED" and kind not in ("CLOSE_CHAIN", "OPEN_CHAIN"):
            return "chain_closed", ""
        if state.status == "FROZEN" and kind not in (*CONTROLLER_KINDS, "OPEN_CHAIN", "VOID_HOLD"):
            return "chain_frozen", ""
        if kind == "CREATE_HOLD" and operation["deadlineMs"] < self.timestamp_ms:
            return "hold_expired", ""
        if sum(leg["amount"] for leg in operation["legs"]) > state.balance - state.compute_held_amount():
            return "insufficient_funds", ""
        if kind == "CAPTURE_HOLD" and any(
            map(lambda leg, amount: amount > leg["amount"], state.holds[operation["hold"]]["legs"], operation["amounts"])
        ):
            return "hold_exceeded", ""
        if kind == "CANCEL_RECOVERY" and not state.recovery_time_ms:
            return "no_recovery", ""
        return "already_open" if kind == "OPEN_CHAIN" and state.owner is not None else "", ""

    def end_holds(self, hold_ids):
        for hold_id in hold_ids:
            self.ledger.hold_ends_ms[self.chain, hold_id] = self.timestamp_ms
        self.update_state(holds={key: hold for key, hold in self.state.holds.items() if key not in hold_ids})

    def apply_operation(self, operation):
        """Apply every effect except payments, and return the legs to pay."""
        kind, state, target = get_kind(operation), self.state, operation["target"]
        if operation["idempotencyKey"]:
            self.ledger.key_uses[self.chain, operation["idempotencyKey"]] = (
                operation,
                self.timestamp_ms + operation["idempotencyLifetimeMs"],
            )
        match kind:
            case "TRANSFER":
                return operation["legs"]
            case "SET_RECORD" | "DELETE_RECORD":
                self.update_state(records=state.records | {operation["key"]: operation["value"] if kind == "SET_RECORD" else None})
            case "PUBLISH" | "SUBSCRIBE" | "UNSUBSCRIBE":
                message = Message(
                    self.chain, target, kind.replace("PUBLISH", "EVENT"), operation["id"], self.chain, 0, 0, None, operation["value"]
                )
                self.outgoing += [
                    message._replace(recipient=chain) for chain in (sorted(state.subscribers) if kind == "PUBLISH" else [target])
                ]
            case "APPROVE_SUBSCRIBER":
                self.update_state(approved=state.approved | {target})
            case "REMOVE_SUBSCRIBER":
                self.update_state(approved=state.approved - {target}, subscribers=state.subscribers - {target})
            case "CHANGE_OWNER" | "OPEN_CHAIN":
                self.update_state(owner=operation["owner"])
            case "FREEZE" | "UNFREEZE":
                self.update_state(status="FROZEN" if kind == "FREEZE" else "ACTIVE")
            case "RECOVER_OWNER":
                delay_ms = self.ledger.record["committees"][self.batch["epoch"]]["recoveryDelayMs"]
                self.update_state(recovered_owner=operation["owner"], recovery_time_ms=self.timestamp_ms + delay_ms)
            case "CANCEL_RECOVERY":
                self.update_state(recovered_owner="", recovery_time_ms=0)
            case "CLOSE_CHAIN":
                self.end_holds(list(state.holds))
                self.update_state(status="CLOSED", recovered_owner="", recovery_time_ms=0)
                return [{"recipient": target, "amount": state.balance, "reference": ""}] if state.balance else []
            case "CREATE_HOLD":
                self.update_state(
                    holds=state.holds | {operation["id"]: {name: operation[name] for name in ("id", "legs", "deadlineMs", "resolver")}}
                )
                self.ledger.hold_ends_ms[self.chain, operation["id"]] = operation["deadlineMs"]
            case "VOID_HOLD":
                self.end_holds([operation["hold"]])
            case "CAPTURE_HOLD":
                self.end_holds([operation["hold"]])
                legs = state.holds[operation["hold"]]["legs"]
                amounts = operation["amounts"] or [leg["amount"] for leg in legs]
                return [leg | {"amount": amount} for leg, amount in zip(legs, amounts, strict=True) if amount]
        return []
