"""What the client makes of its own repeats and waits."""

import json
import threading
import time
import unittest
from unittest import mock

from splay import client
from splay._attempt import Request
from splay._failover import Pool


class Answers(unittest.TestCase):
    def sent(self, method, **arguments):
        cluster = client.Client.__new__(client.Client)
        cluster._pool, cluster._timeout_s = mock.Mock(**{"call.return_value": {}}), 15
        getattr(cluster, method)(**arguments)
        return cluster._pool.call.call_args.args[0]

    def test_the_default_wait_for_a_job_is_allowed_for(self):
        self.assertEqual(self.sent("wait_job", id=1).wait_s, 20)

    def test_a_wait_does_not_outlast_its_timeout_in_an_outage(self):
        cluster = client.Client.__new__(client.Client)
        clock = mock.Mock(return_value=100.0)

        def outage(request, timeout_s):
            clock.return_value += timeout_s + request.wait_s
            return {"job": {"state": "JOB_STATE_RUNNING"}}

        cluster._pool, cluster._timeout_s = mock.Mock(call=outage), 15
        with mock.patch("time.monotonic", clock), self.assertRaises(TimeoutError):
            cluster.wait(1, timeout=2)
        self.assertLessEqual(clock.return_value, 103)

    def test_a_reading_that_is_sent_again_has_aged(self):
        request = self.sent("report_meters", readings=[{"limit": "feed", "watts": 5, "age_s": 1}])
        with mock.patch("time.monotonic", return_value=time.monotonic() + 8):
            self.assertGreaterEqual(json.loads(request.body())["readings"][0]["age_s"], 9)

    def test_a_call_is_no_duplicate_of_its_own_first_try(self):
        copied = threading.Event()

        def send(address):
            if address == "b":
                threading.Timer(0.05, copied.set).start()
            else:
                copied.wait()
            return {"duplicate": address == "b"}

        pool = Pool(["a", "b"], lambda address: mock.Mock(address=address, send=lambda _: send(address)))
        pool.preferred = "a"
        self.assertEqual(pool.call(Request("Curtail", bytes, changes=True), 30), {"duplicate": False})
