#!/usr/bin/env python3
"""One credit query for an old payroll's leg is not answered, and blocks other clients' credit waits on that node.

Usage: payroll-credit-query-hangs-partition.py BINARY [--control]

The payroll has 10,000 recipients and is fully credited. The node is restarted, which empties its index of
recent credits. --control sends a payroll with 10 recipients.
"""

import concurrent.futures
import time
import uuid

from api_common import (
    ApiError,
    Network,
    encode_base64,
    require_status,
    run_reproduction,
    wait_until,
)

RECIPIENT, CALL_TIMEOUT_SECONDS = 7, 110


def reproduce(binary, is_control):
    with Network(binary, "--validators", 4, "--chains", 10_100, "--cores-per-node", 2) as network:
        node = network.nodes[0]
        payroll = network.create_transfer(1, [(RECIPIENT + leg, 1) for leg in range(10 if is_control else 10_000)], b"salary")
        payment = network.create_transfer(2, [(RECIPIENT, 1)])
        heights = {operation["id"]: require_status(node.submit_operation(operation, "WAIT_CREDITED"), "STATUS_CREDITED")["batchHeight"] for operation in (payroll, payment)}
        network.apply_fault("stop", "--validators", 0)
        network.apply_fault("start", "--validators", 0)
        wait_until("validator-0 is ready", lambda: node.read_admin("/readyz")[0] == 200)
        time.sleep(2)

        def wait_for_credit(operation):
            query = {"payer": operation["chain"], "recipient": RECIPIENT, "leg": 0, "sentBatchHeight": heights[operation["id"]],
                     "operationId": encode_base64(uuid.UUID(operation["id"]).bytes)}
            start = time.monotonic()
            try:
                result = node.call_method("WaitCredits", {"queries": [query]}, CALL_TIMEOUT_SECONDS)["results"][0]
                answer = result["error"]["reason"] + " " + result["error"]["message"][-50:] if "error" in result else result["status"]
            except (ApiError, TimeoutError) as error:
                answer = repr(error)
            return answer, round(time.monotonic() - start, 1)

        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(wait_for_credit, payroll)
            time.sleep(1)
            answers = [wait_for_credit(payment), future.result()]
        return any(answer != "STATUS_CREDITED" or seconds > 20 for answer, seconds in answers), (
            f"expected STATUS_CREDITED twice within 20 s; got (answer, seconds) {answers[1]} for the payroll's leg and {answers[0]} for another payer's single payment")


run_reproduction(reproduce)
