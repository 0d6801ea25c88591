#!/usr/bin/env python3
"""Records what clients send and receive while the nodes of a local network fail, and checks the record against the guarantees.

It uses only the JSON API and the commands, and has its own model of the ledger. The seed selects the faults and the
operations, but not their timing. The exit status is 0 if every check holds. A failed run keeps its record and the nodes' logs.
It needs Python 3.11 and the "cryptography" package.
"""

import argparse
import collections
import gc
import gzip
import itertools
import json
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from checks import CHECKS
from falsify import find_undetected_falsifications, has_all_candidates
from faults import EXCLUSIVE_FAULTS, NETWORK_FAULTS, VALIDATOR_FAULTS, Faults
from listings import LISTING_CHECKS
from model import Ledger
from readers import Readers
from reports import check_reports, collect_reports
from session import TOPOLOGIES, ProgressError, Session
from workload import Workload

MAX_PRINTED_VIOLATIONS = 3
MIN_CONFIRMED_OPERATIONS = 300


def run_faults(session, faults, arguments):
    generator = session.create_random("faults")
    names = arguments.faults or generator.sample(VALIDATOR_FAULTS + NETWORK_FAULTS, len(VALIDATOR_FAULTS + NETWORK_FAULTS))
    names = list(itertools.islice(itertools.cycle(names), arguments.rounds or len(names)))
    for index, name in enumerate(names):
        is_upgrade = arguments.upgrade and index == len(names) // 3
        faults.run_round(generator, "kill_all" if is_upgrade and name in EXCLUSIVE_FAULTS else name, is_upgrade)
        if session.record["failures"]:
            return
        if is_upgrade:
            faults.set_controller()


def finish_run(session, workload):
    """End the load, wait until the streams have delivered its last effects, and read every chain from every node."""
    record = session.record
    workload.stop_threads()

    def count_messages(field):
        return sum(len(block[field]) for batches in record["batches"] for batch in batches for block in batch["blocks"])

    def is_idle():
        session.wait_for_batches()
        has_pending_operations = any(
            item["pendingOperations"] for status in filter(None, map(session.get_status, session.nodes)) for item in status["partitions"]
        )
        recent_blocks = [block for batches in record["batches"] for batch in batches[-3:] for block in batch["blocks"]]
        return not (has_pending_operations or any(block["operations"] for block in recent_blocks)) and count_messages(
            "outgoing"
        ) <= count_messages("consumed")

    def have_watches_ended():
        blocks = [block for batches in record["batches"] for batch in batches for block in batch["blocks"]]
        heights = {block["chain"]: block["height"] for block in blocks if block["operations"] or block["consumed"]}
        received = [
            {update["chain"]: update["blocks"][-1][0] for update in watch["updates"] if update["blocks"]} for watch in record["watches"]
        ]
        return all(
            last.get(chain, 0) >= heights.get(chain, 0)
            for watch, last in zip(record["watches"], received, strict=True)
            for chain in watch["chains"]
        )

    session.wait_until("the delivery of every message", is_idle)
    session.wait_until("the last block of every watched chain", have_watches_ended)
    for node in session.nodes:
        for partition in node["partitions"]:
            request = {"partition": partition, "options": {"minBatchHeight": len(record["batches"][partition])}}
            session.wait_until(
                f"the chains of {node['name']}", lambda node=node, request=request: session.record_call(node, "ListChains", request)
            )
    session.run_command("audit", "--node-timeout=60s")
    collect_reports(session, workload)


def stop_clients(session, readers):
    session.is_stopping.set()
    for thread in session.threads:
        thread.join()
    readers.fetch_last_batches()
    session.refresh_committees()


def create_record(arguments, output_directory):
    session = Session(arguments.binary, output_directory, arguments.seed)
    try:
        session.start_network(arguments.topology, 3 if arguments.upgrade else 4, arguments.network_flags)
        workload = Workload(session, arguments.rate)
        readers = Readers(session, workload)
        workload.start_threads()
        readers.start_threads()
        try:
            session.wait_until("the first results", lambda: len(workload.confirmed) >= MIN_CONFIRMED_OPERATIONS)
            run_faults(session, Faults(session, workload, readers), arguments)
            if not session.record["failures"]:
                if arguments.falsify:
                    session.wait_until("an answer of each kind", lambda: has_all_candidates(session.record))
                finish_run(session, workload)
        except ProgressError as error:
            session.record["failures"].append(str(error))
        if session.record["failures"]:
            with open(output_directory / "status.json", "w") as output:
                subprocess.run([arguments.binary, "status", "--json", "--network", session.network_directory], stdout=output, check=False)
        workload.stop_threads()
        stop_clients(session, readers)
    finally:
        subprocess.run([arguments.binary, "localnet", "down", "--network", session.network_directory], capture_output=True, check=False)
    return session.record


def check_record(record, should_falsify):
    """Print the evidence and the violations of each check, and return the names of those that have failed."""
    ledger, failed_names = Ledger(record), []
    for check in (*CHECKS, *LISTING_CHECKS, check_reports, *[find_undetected_falsifications] * should_falsify):
        counts = collections.Counter()
        violations = list(check(record, ledger, counts))
        print(f"{check.__name__}: {f'{len(violations)} VIOLATIONS' if violations else 'ok'} {dict(sorted(counts.items()))}")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"    {violation[:3000]}")
        failed_names += [check.__name__] * bool(violations)
    return failed_names


def parse_arguments():
    def parse_faults(text):
        if unknown := set(text.split(",")) - {*VALIDATOR_FAULTS, *NETWORK_FAULTS}:
            raise argparse.ArgumentTypeError(f"unknown faults {sorted(unknown)}, expected some of {VALIDATOR_FAULTS + NETWORK_FAULTS}")
        return text.split(",")

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--binary", help="the cairn executable")
    source.add_argument("--record", type=Path, help="check the record.json.gz of a failed run again")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--topology", choices=TOPOLOGIES, default="small")
    parser.add_argument("--upgrade", action="store_true", help="start with protocol version 3, and upgrade during a fault")
    parser.add_argument("--faults", type=parse_faults, help="the faults in order, separated by commas (default: all, in a random order)")
    parser.add_argument("--rounds", type=int, help="the number of faults (default: each once)")
    parser.add_argument("--rate", type=float, default=120, help="groups of racing operations per second")
    parser.add_argument(
        "--falsify",
        action="store_true",
        help="also require that the checks reject altered copies of the record, which needs wipe_all_in_turn and a fault that stops a chain",
    )
    parser.add_argument("network_flags", nargs="*", help='after "--", further flags of "cairn localnet up"')
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    gc.disable()  # A collection of the whole record would pause every client.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.record:
        with gzip.open(arguments.record) as source:
            return bool(check_record(json.load(source), arguments.falsify))
    output_directory = Path(tempfile.mkdtemp(prefix=f"cairn-record-{arguments.seed}-"))
    record, failed_names = create_record(arguments, output_directory), ["the checker itself"]
    try:
        failed_names = check_record(record, arguments.falsify)
    finally:
        if failed_names:
            (output_directory / "record.json.gz").write_bytes(gzip.compress(json.dumps(record).encode(), 1))
            print(f"FAILED: seed {arguments.seed}: {', '.join(failed_names)}; see {output_directory}")
    if not failed_names:
        shutil.rmtree(output_directory)
        print(
            f"PASSED: seed {arguments.seed}: {len(record['faults'])} rounds, {len(record['attempts'])} submissions, {len(record['calls'])} reads"
        )
    return bool(failed_names)


if __name__ == "__main__":
    sys.exit(main())
