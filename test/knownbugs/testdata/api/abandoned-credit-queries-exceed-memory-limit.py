#!/usr/bin/env python3
"""Abandoned WaitCredits calls for one leg stay in memory outside every budget, and removing them takes quadratic time.

Usage: abandoned-credit-queries-exceed-memory-limit.py BINARY [--control]

While delivery is paused, one client sends one WaitCredits call at a time, with a short timeout. Each call has
10,000 queries that omit `leg`, so all name leg 0. --control sends the same calls with the legs 0 to 9,999.
"""

import json
import time
import uuid

from api_common import (
    ApiError,
    Network,
    encode_base64,
    require_status,
    run_reproduction,
)

MEMORY_LIMIT_MIB, LEG_COUNT, CALL_COUNT, CALL_TIMEOUT_SECONDS, IDLE_SECONDS = 256, 10_000, 150, 0.2, 3


def reproduce(binary, is_control):
    with Network(binary, "--validators", 4, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as network:
        node, (payer, other_payer), (recipient,) = network.nodes[0], network.list_chains(0, 2), network.list_chains(1, 1)

        def build_query(operation, leg=0):
            return {"payer": operation["chain"], "recipient": recipient, "operationId": encode_base64(uuid.UUID(operation["id"]).bytes), "leg": leg}

        def describe_result(method, body):
            try:
                result = node.call_method(method, body, timeout=15)["results"][0]
                return result["error"]["message"] if "error" in result else result["status"]
            except (ApiError, TimeoutError) as error:
                return repr(error)

        earlier_payment = network.create_transfer(other_payer, [(recipient, 1)])
        require_status(node.submit_operation(earlier_payment, "WAIT_CREDITED"), "STATUS_CREDITED")
        network.apply_fault("hold-delivery")
        payroll = network.create_transfer(payer, [(recipient, 1)] * LEG_COUNT)
        require_status(node.submit_operation(payroll), "STATUS_SENT")
        body = json.dumps({"queries": [build_query(payroll, leg if is_control else 0) for leg in range(LEG_COUNT)]}).encode()
        for _ in range(CALL_COUNT):
            try:
                node.call_method("WaitCredits", body, timeout=CALL_TIMEOUT_SECONDS)
            except (ApiError, OSError):
                pass
        network.apply_fault("release-delivery")
        time.sleep(IDLE_SECONDS)
        payment = describe_result("Submit", {"submissions": [{"operation": network.create_transfer(other_payer, [(recipient, 1)])}]})
        credit = describe_result("WaitCredits", {"queries": [build_query(earlier_payment)]})
        return node.read_memory_mib("VmHWM") > 1.25 * MEMORY_LIMIT_MIB, (
            f"{IDLE_SECONDS} s after the last call: expected STATUS_CREDITED and STATUS_SENT for another payer, and at most {MEMORY_LIMIT_MIB} MiB; "
            f"got {credit!r} and {payment!r}, peak RSS {node.read_memory_mib('VmHWM')} MiB, /readyz {node.read_admin('/readyz')[0]}")


run_reproduction(reproduce)
