"""Tests of pay.py against a scripted node. Run them with: python3 pay_test.py"""

import io
import unittest
import urllib.error
from unittest import mock

import pay


def build_error_response(effect, is_retryable=False):
    error = {"effect": f"ERROR_EFFECT_{effect}", "retryable": is_retryable, "message": "scripted"}
    return {"results": [{"status": "STATUS_UNSPECIFIED", "error": error}]}


def submit_with_responses(*responses, called_urls=None):
    node = pay.Node("https://first:1", None, None)
    remaining = list(responses)

    def call_method(method, body):
        if called_urls is not None:
            called_urls.append(node.url)
        response = remaining.pop(0)
        if isinstance(response, BaseException):
            raise response
        return response

    node.call_method = call_method
    with mock.patch("time.sleep"):
        return pay.submit_operation(node, {"id": "ID"})


class SubmitOperationTest(unittest.TestCase):
    def test_refusal_after_an_unknown_effect_is_unknown(self):
        for first in TimeoutError(), build_error_response("UNKNOWN", True):
            with self.assertRaisesRegex(SystemExit, "unknown: retry only with --id ID"):
                submit_with_responses(first, build_error_response("NOT_APPLIED"))

    def test_refusal_of_every_attempt_is_returned(self):
        refusal = build_error_response("NOT_APPLIED")
        self.assertEqual(submit_with_responses(build_error_response("NOT_APPLIED", True), refusal), refusal["results"][0])

    def test_final_error_after_an_unknown_effect_is_returned(self):
        expiry = build_error_response("FINAL")
        self.assertEqual(submit_with_responses(TimeoutError(), expiry), expiry["results"][0])

    def test_invalid_request_is_not_retried(self):
        for earlier, expected in ((), "the node refused this request"), ((TimeoutError(),), "the outcome is unknown"):
            refusal = urllib.error.HTTPError("URL", 400, "Bad Request", {}, io.BytesIO(b"invalid amount"))
            with self.assertRaisesRegex(SystemExit, f"invalid amount\n{expected}"):
                submit_with_responses(*earlier, refusal)

    def test_other_nodes_are_called_in_order_and_with_tls(self):
        unready = build_error_response("UNKNOWN", True)
        unready["results"][0]["error"]["otherNodes"] = [{"address": "second:2"}, {"address": "http://third:3"}]
        token_refusal = urllib.error.HTTPError("URL", 401, "Unauthorized", {}, io.BytesIO())
        credited, urls = {"results": [{"status": "STATUS_CREDITED"}]}, []
        result = submit_with_responses(unready, token_refusal, TimeoutError(), credited, called_urls=urls)
        self.assertEqual(result, credited["results"][0])
        self.assertEqual(urls, ["https://first:1", "https://second:2", "https://third:3", "https://first:1"])

    def test_id_is_printed_before_the_first_attempt(self):
        with mock.patch("builtins.print") as print_mock, self.assertRaises(KeyboardInterrupt):
            submit_with_responses(KeyboardInterrupt())
        self.assertIn("--id ID", str(print_mock.call_args))


class FormatResultTest(unittest.TestCase):
    def test_partial_refund_lists_each_leg(self):
        operation = {"id": "ID", "legs": [{"recipient": "999", "amount": "970"}, {"recipient": "2", "amount": "30"}]}
        credits = [{"status": "STATUS_REFUNDED"}, {"status": "STATUS_CREDITED"}]
        result = {"status": "STATUS_PARTIALLY_REFUNDED", "declineReason": "", "credits": credits}
        expected = ["  970 to chain 999: STATUS_REFUNDED", "  30 to chain 2: STATUS_CREDITED"]
        self.assertEqual(pay.format_result(operation, result).splitlines()[1:], expected)


if __name__ == "__main__":
    unittest.main()
