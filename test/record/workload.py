"""Operations of every kind, which race each other and are retried on random nodes."""

import heapq
import itertools
import threading
import time

import formats
from session import CHAIN_COUNT, GENESIS_BALANCE, OPERATION_TTL_SECONDS, RELAYS, get_time_ms

# The owners of STABLE_CHAINS never change, and the controller leaves them alone.
STABLE_CHAINS = range(3, 40)
CONTROLLED_CHAINS = range(40, CHAIN_COUNT)
FIRST_OPENED_CHAIN = 1000
BURST_SIZE = 120
PAYROLL_LEG_COUNT = 4000
SUBMITTER_COUNT = 32
MAX_SUBMISSIONS_PER_CALL = 8
MAX_DUE_SUBMISSION_DELAY_SECONDS = 2


class Workload:
    def __init__(self, session, rate):
        self.session, self.rate, self.random = session, rate, session.create_random("workload")
        self.registrar = formats.Signer(bytes.fromhex(session.keyring["registrar_key"]))
        self.controller = formats.Signer(bytes.fromhex(session.keyring.get("controller_key") or self.random.randbytes(32).hex()))
        # These keys own the opened chains, replace owners and resolve holds.
        self.spare_keys = [formats.Signer(self.random.randbytes(32)) for _ in range(3)]
        self.signers = {signer.public_key: signer for signer in session.genesis_owners + self.spare_keys}
        self.observed_owners = dict(enumerate(session.record["genesis_owners"]))
        self.next_chain = FIRST_OPENED_CHAIN
        self.confirmed = []
        self.queue, self.lock, self.counter = [], threading.Lock(), itertools.count()
        self.is_running, self.threads = True, []

    def start_threads(self):
        self.threads.append(self.session.start_thread(self.generate_operations))
        for index in range(SUBMITTER_COUNT):
            self.threads.append(self.session.start_thread(self.submit_operations, self.session.create_random(f"submitter {index}")))

    def stop_threads(self):
        self.is_running = False
        for thread in self.threads:
            thread.join()

    def generate_operations(self):
        basic_mix = {
            self.add_transfer: 50,
            self.add_burst: 0.15,
            self.add_conflicting_transfers: 2,
            self.add_expiring_transfer: 2,
            self.add_forgery: 1,
            self.add_opening: 0.5,
            self.add_record_update: 3,
            self.add_subscription_operation: 3,
            self.add_owner_change: 0.5,
        }
        full_mix = basic_mix | {self.add_keyed_operations: 8, self.add_hold_race: 8, self.add_control: 4}
        while self.is_running:
            mix = full_mix if self.session.record["committees"][-1]["protocolVersion"] >= 4 else basic_mix
            with self.lock:
                is_congested = self.queue and self.queue[0][0] < time.monotonic() - MAX_DUE_SUBMISSION_DELAY_SECONDS
            if not is_congested:
                self.random.choices(list(mix), list(mix.values()))[0]()
            time.sleep(self.random.expovariate(self.rate))

    def select_chain(self):
        """Return a hot, a stable, a controlled or a recently opened chain, which may not be open yet."""
        recent_chains = range(max(FIRST_OPENED_CHAIN, self.next_chain - 6), self.next_chain + 1)
        return self.random.choice(self.random.choice((STABLE_CHAINS[:3], STABLE_CHAINS, CONTROLLED_CHAINS, recent_chains)))

    def select_owner(self, chain):
        return self.signers.get(self.observed_owners.get(chain), self.spare_keys[0])

    def create_legs(self, payer):
        legs = []
        while len(legs) < 1 or (len(legs) < 6 and self.random.random() < 0.25):
            amount = self.random.randint(1, self.random.choice((10, 1000, 1000, 1000, 20_000, GENESIS_BALANCE)))
            leg = {
                "recipient": self.select_chain(),
                "amount": amount,
                "reference": formats.encode_base64(b"%d" % self.random.randrange(20)),
            }
            if leg["recipient"] != payer:
                legs.append(leg | ({"via": self.random.choice(RELAYS)} if self.random.random() < 0.2 else {}))
        return legs

    def add_operation(self, chain, kind, signer=None, delay=0.0, operation_id=None, **fields):
        """Sign an operation and schedule it after delay seconds. Some are also sent to a second node at once."""
        signer = signer or self.select_owner(chain)
        operation_id = operation_id or formats.generate_operation_id(get_time_ms() + int(delay * 1000))
        operation = signer.sign_operation(
            self.session.network_id, {"chain": chain, "id": operation_id, "kind": f"OPERATION_KIND_{kind}"} | fields
        )
        self.session.record["operations"][operation["signature"]] = {"operation": operation, "signer": signer.public_key}
        for _ in range(1 + (self.random.random() < 0.1)):
            self.schedule_submission(operation, delay)
        return operation

    def add_transfer(self, operation_id=None, chain=None, signer=None):
        chain = chain or self.select_chain()
        return self.add_operation(chain, "TRANSFER", signer, operation_id=operation_id, legs=self.create_legs(chain))

    def add_burst(self):
        """Only a batch with many operations has split signature checks or a draft."""
        for _ in range(BURST_SIZE):
            self.add_transfer()

    def add_payroll(self, payer, recipient, via):
        leg = {"recipient": recipient, "amount": 1} | ({"via": via} if via else {})
        legs = [leg | {"reference": formats.encode_base64(b"leg %d" % index)} for index in range(PAYROLL_LEG_COUNT)]
        return self.add_operation(payer, "TRANSFER", legs=legs)

    def add_conflicting_transfers(self):
        first = self.add_transfer()
        self.add_transfer(first["id"], first["chain"])

    def add_expiring_transfer(self):
        self.add_transfer(formats.generate_operation_id(get_time_ms() - OPERATION_TTL_SECONDS * 1000 + self.random.randint(-100, 400)))

    def add_forgery(self):
        chain = self.random.choice(STABLE_CHAINS)
        if self.session.record["committees"][-1]["controllerKey"] and self.random.random() < 0.5:
            self.add_operation(chain, "CLOSE_CHAIN", target=RELAYS[0])
        else:
            self.add_transfer(chain=chain, signer=self.random.choice((self.controller, self.registrar, *self.spare_keys)))

    def add_opening(self):
        for _ in range(self.random.randint(1, 2)):
            self.add_operation(
                self.next_chain, "OPEN_CHAIN", self.registrar, owner=self.spare_keys[0].public_key, chainKind="CHAIN_KIND_ACCOUNT"
            )
        self.next_chain += 1

    def add_record_update(self):
        key = formats.encode_base64(b"key %d" % self.random.randrange(4))
        if self.random.random() < 0.8:
            self.add_operation(self.select_chain(), "SET_RECORD", key=key, value=formats.encode_base64(self.random.randbytes(20)))
        else:
            self.add_operation(self.select_chain(), "DELETE_RECORD", key=key)

    def add_subscription_operation(self):
        publisher, subscriber = (
            self.random.choice((*RELAYS, STABLE_CHAINS[0], CONTROLLED_CHAINS[0])),
            self.random.choice(STABLE_CHAINS[3:6]),
        )
        kind = self.random.choice(("SUBSCRIBE", "SUBSCRIBE", "UNSUBSCRIBE", "APPROVE_SUBSCRIBER", "REMOVE_SUBSCRIBER", "PUBLISH"))
        if kind == "PUBLISH":
            self.add_operation(publisher, kind, value=formats.encode_base64(self.random.randbytes(8)))
        elif kind.endswith("SUBSCRIBER"):
            self.add_operation(publisher, kind, target=subscriber)
        else:
            self.add_operation(subscriber, kind, target=publisher)

    def add_owner_change(self):
        chain = self.random.choice(CONTROLLED_CHAINS)
        self.add_operation(chain, "CHANGE_OWNER", owner=self.random.choice(self.spare_keys).public_key)
        self.add_transfer(chain=chain)

    def create_hold_fields(self, chain):
        deadline_ms = get_time_ms() + self.random.choice((100, 500, 2000, 8000, 30_000))
        return {"legs": self.create_legs(chain), "deadlineMs": deadline_ms, "resolver": self.random.choice(self.spare_keys).public_key}

    def add_keyed_operations(self):
        """Use one key at once, around its expiry and long afterwards, with the same and with other legs."""
        chain, lifetime_ms = self.select_chain(), self.random.choice((1, 300, 2000, 10_000, 3_600_000))
        kind, fields = (
            ("CREATE_HOLD", self.create_hold_fields(chain))
            if self.random.random() < 0.2
            else ("TRANSFER", {"legs": self.create_legs(chain)})
        )
        key = formats.encode_base64(b"order %d" % self.random.randrange(200))
        for delay in 0, *self.random.sample((0, 0, 0.1, min(lifetime_ms / 1000, 10), self.random.uniform(0, 20)), 2):
            other_legs = {"legs": self.create_legs(chain)} if self.random.random() < 0.15 else {}
            self.add_operation(chain, kind, delay=delay, idempotencyKey=key, idempotencyLifetimeMs=lifetime_ms, **fields | other_legs)

    def add_hold_race(self):
        """Create a hold, and resolve it several times at one instant: during its creation, before its deadline or at it."""
        chain = self.select_chain()
        hold = self.add_operation(chain, "CREATE_HOLD", **self.create_hold_fields(chain))
        remaining_seconds = min((hold["deadlineMs"] - get_time_ms()) / 1000, 10)
        delay = max(0, self.random.choice((0.05, self.random.uniform(0, remaining_seconds), remaining_seconds - 0.08)))
        for _ in range(self.random.randint(0, 3)):
            signer = self.signers[hold["resolver"]] if self.random.random() < 0.9 else None
            if self.random.random() < 0.3:
                self.add_operation(chain, "VOID_HOLD", signer, delay, hold=hold["id"])
                continue
            amounts = [self.random.choice((0, leg["amount"] // 2 + 1, leg["amount"], leg["amount"] + 1)) for leg in hold["legs"]]
            amounts = amounts if any(amounts) and self.random.random() < 0.6 else []
            self.add_operation(chain, "CAPTURE_HOLD", signer, delay, hold=hold["id"], amounts=amounts)

    def add_control(self):
        chain = self.random.choice(CONTROLLED_CHAINS)
        match self.random.choices(("FREEZE", "UNFREEZE", "RECOVER_OWNER", "CLOSE_CHAIN"), (3, 5, 2, 0.6))[0]:
            case "FREEZE":
                self.add_operation(chain, "FREEZE", self.controller)
                self.add_operation(chain, "UNFREEZE", self.controller, self.random.uniform(0, 2))
            case "UNFREEZE":
                chain = self.random.choice((chain, self.next_chain - self.random.randint(1, 6)))
                self.add_operation(chain, "UNFREEZE", self.controller)
            case "RECOVER_OWNER":
                delay = self.session.record["committees"][-1]["recoveryDelayMs"] / 1000
                new_owner = self.random.choice(self.spare_keys)
                self.add_operation(chain, "RECOVER_OWNER", self.controller, owner=new_owner.public_key)
                for signer in None, new_owner:
                    self.add_operation(chain, "TRANSFER", signer, delay + self.random.uniform(-0.1, 0.1), legs=self.create_legs(chain))
                if self.random.random() < 0.5:
                    self.add_operation(chain, "CANCEL_RECOVERY", delay=self.random.choice((0, delay / 2, delay)))
            case "CLOSE_CHAIN":
                chain = max(FIRST_OPENED_CHAIN, self.next_chain - self.random.randint(1, 6))
                target = self.random.choice((self.random.choice(STABLE_CHAINS), chain + 1))
                for delay in 0, self.random.uniform(0, 1):
                    self.add_operation(chain, "CLOSE_CHAIN", self.controller, delay, target=target)
        self.add_transfer(chain=chain)

    def schedule_submission(self, operation, delay):
        with self.lock:
            heapq.heappush(self.queue, (time.monotonic() + delay, next(self.counter), operation))

    def take_due_operations(self):
        operations = []
        with self.lock:
            while self.queue and self.queue[0][0] <= time.monotonic() and len(operations) < MAX_SUBMISSIONS_PER_CALL:
                operations.append(heapq.heappop(self.queue)[2])
        return operations

    def submit_operations(self, generator):
        while self.is_running:
            operations = self.take_due_operations()
            if not operations:
                time.sleep(0.05)
                continue
            wait = generator.choice(("WAIT_SENT", "WAIT_SENT", "WAIT_CREDITED"))
            submissions = [
                {"operation": operation, "wait": wait, "includePayout": True, "skipRecipientCheck": generator.random() < 0.7}
                for operation in operations
            ]
            node = self.session.select_node(generator, None if generator.random() < 0.05 else self.session.list_validator_nodes())
            call = self.session.send_request(node, "Submit", {"submissions": submissions})
            del call["request"]
            results = call.pop("response")["results"] if "response" in call else [{"error": call.pop("error")}] * len(operations)
            for operation, result in zip(operations, results, strict=True):
                self.session.record["attempts"].append(call | {"signature": operation["signature"], "wait": wait, "result": result})
                self.schedule_retry(generator, operation, result)

    def schedule_retry(self, generator, operation, result):
        """Retry an operation without a result. Repeat some of the others, also after their outcomes have left the state."""
        age_seconds = (get_time_ms() - formats.get_id_time_ms(operation["id"])) / 1000
        if result.get("batchHeight") and not result["declineReason"]:
            self.confirmed.append((operation, result))
        if "error" in result and result["error"]["retryable"] and age_seconds < 2 * OPERATION_TTL_SECONDS:
            self.schedule_submission(operation, generator.uniform(0.05, 0.2 + age_seconds / 4))
        elif generator.random() < 0.15:
            self.schedule_submission(
                operation, generator.choice((0, generator.uniform(0, 5), generator.uniform(0, 6 * OPERATION_TTL_SECONDS)))
            )
