"""Clients that read state, look up payments and follow streams on random nodes."""

import base64
import contextlib
import hashlib
import time
import uuid

import api
import formats
from session import CHAIN_COUNT, RELAYS, describe_node, get_time_ms
from workload import CONTROLLED_CHAINS, FIRST_OPENED_CHAIN, STABLE_CHAINS

STATE_READER_COUNT = 6
HISTORY_READER_COUNT = 3
RETRY_DELAY_SECONDS = 0.05
# Errors after which the same request must not be repeated. A valid cursor never gets one while an archive has all history.
PERMANENT_REASONS = ("ERROR_REASON_INVALID_REQUEST", "ERROR_REASON_PRUNED", "ERROR_REASON_UNKNOWN_CHAIN")
PAYMENT_ROW_KINDS = ("SENT", "RECEIVED", "FORWARDED", "REFUND_SENT", "REFUND_RECEIVED")


class Readers:
    def __init__(self, session, workload):
        self.session, self.workload = session, workload

    def start_threads(self):
        session = self.session
        for index in range(STATE_READER_COUNT + HISTORY_READER_COUNT):
            read = self.read_state if index < STATE_READER_COUNT else self.read_history
            session.start_thread(self.repeat_reads, read, session.create_random(f"reader {index}"))
        for partition in range(session.partition_count):
            session.start_thread(self.follow_batches, partition)
            chains = [chain for chain in range(CHAIN_COUNT) if session.get_partition(chain) == partition]
            session.start_thread(self.follow_chains, "WatchChains", chains[::3])
        for chain in RELAYS[0], STABLE_CHAINS[0], CONTROLLED_CHAINS[0]:
            session.start_thread(self.follow_chains, "WatchChain", [chain])

    def repeat_reads(self, read, generator):
        while not self.session.is_stopping.wait(RETRY_DELAY_SECONDS):
            read(generator, self.session.select_node(generator))

    def read_state(self, generator, node, chain=None):
        all_chains = [*range(CHAIN_COUNT), *range(max(FIRST_OPENED_CHAIN, self.workload.next_chain - 8), self.workload.next_chain + 1)]
        chain = chain or generator.choice(all_chains)
        partition = self.session.get_partition(chain)
        others = [other for other in all_chains if other != chain and self.session.get_partition(other) == partition]
        chains = [chain, *generator.sample(others, 4)]
        options = {"allowStale": generator.random() < 0.3, "routing": generator.choice((0, 0, "ROUTING_VALIDATOR", "ROUTING_LOCAL"))}
        if generator.random() < 0.2:
            options["minBatchHeight"] = len(self.session.record["batches"][partition]) + generator.randint(0, 1)
        method, request = generator.choice(
            (
                ("GetChain", {"chain": chain}),
                ("GetChain", {"chain": chain}),
                ("GetBalances", {"partition": partition, "chains": chains}),
                ("GetBalances", {"partition": partition, "chains": chains}),
                ("GetChains", {"partition": partition, "chains": chains[:2]}),
                ("GetRecord", {"chain": chain, "key": formats.encode_base64(b"key %d" % generator.randrange(4))}),
                ("GetPosition", {"partition": partition}),
                ("ListOutbox", {"chain": chain}),
                ("ListRecords", {"chain": chain}),
            )
        )
        response = self.session.record_call(
            node, method, request | {"options": options}, convert_response=summarize_records if method == "ListRecords" else None
        )
        if response and method == "GetChain":
            self.workload.observed_owners[chain] = response["chain"]["owner"]

    def read_history(self, generator, node):
        confirmed = self.workload.confirmed
        if not confirmed:
            return
        operation, result = confirmed[-generator.randint(1, min(len(confirmed), generator.choice((3, 300, len(confirmed)))))]
        chain, legs = operation["chain"], operation.get("legs", []) if formats.get_kind(operation) == "TRANSFER" else result["payout"]
        match generator.choices(("GetPayment", "WaitCredits", "GetBlock", "StreamStatement"), (3, 3, 2, 1))[0]:
            case "GetPayment":
                self.session.record_call(node, "GetPayment", {"sender": chain, "id": operation["id"]})
            case "WaitCredits" if legs and not result["firstId"]:
                index = generator.randrange(len(legs))
                query = {name: legs[index][name] for name in ("recipient", "via") if name in legs[index]} | {
                    "payer": chain,
                    "operationId": formats.encode_base64(uuid.UUID(operation["id"]).bytes),
                    "leg": index,
                    "sentBatchHeight": result["batchHeight"],
                    "retry": generator.random() < 0.5,
                }
                self.session.record_call(node, "WaitCredits", {"queries": [query]})
            case "GetBlock" if result["blockHeight"]:
                self.session.record_call(
                    node, "GetBlock", {"chain": chain, "height": result["blockHeight"], "batchHeight": result["batchHeight"]}
                )
            case "StreamStatement" if chain < CHAIN_COUNT and chain not in RELAYS:
                from_ms = formats.get_id_time_ms(operation["id"]) - generator.randrange(1000)
                request = {"chain": chain, "fromMs": from_ms, "toMs": min(from_ms + generator.randint(1, 3000), get_time_ms() + 100)}
                if legs and generator.random() < 0.5:
                    request["reference"] = legs[0]["reference"]
                elif generator.random() < 0.7:
                    request["includeEvents"] = True
                convert_response = separate_events if request.get("includeEvents") else None
                self.session.record_call(node, "StreamStatement", request, is_stream=True, convert_response=convert_response)

    def follow_stream(self, method, create_request, handle_response, purpose):
        """Follow a stream, and resume it on another node after a failure or a random time."""
        generator = self.session.create_random(purpose)
        while not self.session.is_stopping.wait(RETRY_DELAY_SECONDS):
            node, deadline = self.session.select_node(generator), time.monotonic() + generator.uniform(0, 6)
            try:
                with contextlib.closing(api.stream_responses(node, method, create_request() | {"follow": True})) as responses:
                    for response in responses:
                        handle_response(response, describe_node(node) | {"end_ms": get_time_ms()})
                        if time.monotonic() > deadline or self.session.is_stopping.is_set():
                            break
            except api.ApiError as error:
                if error.detail["reason"] in PERMANENT_REASONS:
                    self.session.record["failures"].append(f"{purpose}: {node['name']} refused {create_request()} with {error}")
                    return

    def create_batch_request(self, partition):
        batches = self.session.record["batches"][partition]
        return {"partition": partition, "encoding": "ENCODING_BOTH", "resumeToken": batches[-1]["token"] if batches else ""}

    def store_batch(self, response, source):
        if batch := response.get("batch"):
            certificate = formats.parse_certificate(base64.b64decode(response["certificate"]))
            self.session.record["batches"][batch["partition"]].append(
                batch | certificate | {"token": response["resumeToken"], "source": source}
            )

    def follow_batches(self, partition):
        self.follow_stream(
            "StreamBatches", lambda: self.create_batch_request(partition), self.store_batch, f"batches of partition {partition}"
        )

    def follow_batches_once(self, node, partition):
        """Keep one stream open for as long as the node does."""
        request = {"partition": partition, "afterBatchHeight": len(self.session.record["batches"][partition]), "follow": True}
        with contextlib.suppress(api.ApiError):
            for response in api.stream_responses(node, "StreamBatches", request, 10):
                if self.session.is_stopping.is_set():
                    return
                if batch := response.get("batch"):
                    summary = {"partition": partition, "height": batch["height"], "chains": [block["chain"] for block in batch["blocks"]]}
                    self.session.record["streamed_batches"].append(describe_node(node) | summary | {"end_ms": get_time_ms()})

    def fetch_last_batches(self):
        """Read up to the end of every node's log, so that the batches cover each recorded answer. The threads must have stopped."""
        for node in self.session.nodes:
            for partition in node["partitions"]:
                with contextlib.suppress(api.ApiError):
                    for response in api.stream_responses(node, "StreamBatches", self.create_batch_request(partition), 10):
                        self.store_batch(response, describe_node(node) | {"end_ms": get_time_ms()})

    def follow_chains(self, method, chains):
        watch, tokens = {"method": method, "chains": chains, "updates": []}, dict.fromkeys(chains, "")
        self.session.record["watches"].append(watch)

        def create_request():
            cursors = [{"chain": chain, "resumeToken": token} for chain, token in tokens.items()]
            return cursors[0] if method == "WatchChain" else {"partition": self.session.get_partition(chains[0]), "cursors": cursors}

        def store_updates(response, source):
            for update in [response | {"chain": chains[0]}] if method == "WatchChain" else response["updates"]:
                tokens[update["chain"]] = update["resumeToken"]
                blocks = [summarize_block(block) for block in update["blocks"]]
                watch["updates"].append(source | {"chain": update["chain"], "batch_height": update["batchHeight"], "blocks": blocks})

        self.follow_stream(method, create_request, store_updates, f"{method} of {chains}")


def summarize_records(response):
    """Keep the records that the workload writes, and only a digest of those of genesis, which fit one page."""
    records = {item["key"]: item["value"] for item in response["records"]}
    written = {key: records.pop(key) for key in list(records) if base64.b64decode(key).startswith(b"key ")}
    return response | {"records": written, "genesisDigest": hashlib.sha256(repr(records).encode()).hexdigest()}


def separate_events(responses):
    return [
        response
        | {
            "rows": [row for row in response["rows"] if formats.get_kind(row) in PAYMENT_ROW_KINDS],
            "events": [row for row in response["rows"] if formats.get_kind(row) not in PAYMENT_ROW_KINDS],
        }
        for response in responses
    ]


def summarize_block(block):
    return [
        block["height"],
        block["hash"],
        [[message["operationId"], message["amount"]] for message in block["consumed"]],
        [[executed["operation"]["id"], executed["declineReason"]] for executed in block["operations"]],
    ]
