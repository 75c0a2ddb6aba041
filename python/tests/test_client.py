"""The client's failover against scripted controllers. test/e2e runs it against real ones."""

import os
import tempfile
import threading
import time
import unittest
from pathlib import Path
from unittest import mock

from splay import _profile
from splay._attempt import Failure, Request
from splay._failover import Pool

SILENT = object()
READ = Request("GetJob", b"{}", changes=False)
CHANGE = Request("SetCap", b"{}", changes=True)


def failure(code="unavailable", **marks):
    made = Failure(code, code)
    vars(made).update(marks)
    return made


def refusal(code, ticket=""):
    return failure(code, answered=True, ticket=ticket)


def cut_off(age_s):
    return {"freshness": {"cut_off": True, "age_s": age_s}}


class Scripted:
    """A try at a controller that gives its answers in turn, and the last for ever."""

    def __init__(self, address, answers, asked):
        self.address, self.answers, self.asked = address, answers, asked
        self.abandoned = threading.Event()

    def send(self, request):
        self.asked.append((self.address, request.ticket))
        answer = self.answers.pop(0) if len(self.answers) > 1 else self.answers[0]
        if answer is SILENT:
            self.abandoned.wait()
        return answer

    def abandon(self):
        self.abandoned.set()
        return failure(doubtful=True)


def call(request, timeout_s=30, **scripts):
    asked = []
    pool = Pool(list(scripts), lambda address: Scripted(address, scripts[address], asked))
    pool.preferred = "a"
    return pool.call(request, timeout_s), asked


class Failover(unittest.TestCase):
    def test_a_silent_controller_costs_no_timeout(self):
        began = time.monotonic()
        outcome, _ = call(READ, a=[SILENT], b=[failure()], c=[{"id": 1}])
        self.assertEqual(outcome, {"id": 1})
        self.assertLess(time.monotonic() - began, 20)

    def test_a_removal_is_given_the_time_to_find_that_its_node_calls(self):
        def slow(*_):
            time.sleep(0.5)
            return refusal("failed_precondition")

        with mock.patch.object(Scripted, "send", slow), mock.patch("splay._failover._GRACE_S", 0):
            outcome, _ = call(Request("RemoveNode", b"{}", changes=True), 0.05, a=[])
        self.assertEqual((outcome.code, outcome.doubtful), ("failed_precondition", False))

    def test_every_copy_of_a_change_has_the_one_ticket(self):
        outcome, asked = call(
            CHANGE, a=[refusal("failed_precondition", "7"), failure(doubtful=True)], b=[{"id": 1}]
        )
        self.assertEqual((outcome, asked), ({"id": 1}, [("a", "new"), ("a", "7"), ("b", "7")]))

    def test_a_change_that_loses_a_race_begins_again(self):
        tickets = [refusal("failed_precondition", ticket) for ticket in ("7", "overtaken", "9")]
        outcome, asked = call(CHANGE, a=[*tickets, {}])
        self.assertEqual((outcome, [ticket for _, ticket in asked]), ({}, ["new", "7", "new", "9"]))

    def test_a_change_whose_ticket_came_late_has_not_just_lost_a_race(self):
        outcomes = [refusal("failed_precondition", ticket) for ticket in ("7", "overtaken")]
        clock = [0.0]

        def run(_):
            clock[0] = 5.0  # by when the first call is answered
            return outcomes.pop(0) if outcomes else {}

        with mock.patch("splay._failover._Call.run", run), mock.patch("time.monotonic", lambda: clock[0]):
            outcome, _ = call(CHANGE, 30, a=[{}])
        self.assertEqual(outcome.ticket, "overtaken")

    def test_an_overtaken_change_that_may_have_been_made_is_not_made_again(self):
        outcome, asked = call(
            CHANGE,
            a=[refusal("failed_precondition", "7"), failure(doubtful=True)],
            b=[refusal("failed_precondition", "overtaken"), {}],
        )
        self.assertTrue(outcome.doubtful)
        self.assertEqual(len(asked), 3)

    def test_only_a_change_that_may_have_arrived_is_in_doubt(self):
        for request, first, then, want in [
            (CHANGE, failure(doubtful=True), refusal("unavailable"), True),
            (CHANGE, failure(doubtful=True), refusal("not_found"), True),
            (CHANGE, failure(doubtful=True), refusal("invalid_argument"), False),
            (CHANGE, failure(), refusal("unavailable"), False),
            (READ, failure(doubtful=True), refusal("unavailable"), False),
        ]:
            with self.subTest(request=request.procedure, then=then.code):
                outcome, _ = call(request, 0.2 if then.temporary else 30, a=[first], b=[then])
                self.assertEqual(outcome.doubtful, want)

    def test_a_step_down_that_may_have_arrived_is_not_repeated(self):
        outcome, asked = call(Request("StepDown", b"{}", True), a=[failure(doubtful=True)], b=[{}])
        self.assertTrue(outcome.doubtful)
        self.assertEqual(len(asked), 1)

    def test_a_fresh_answer_comes_before_the_youngest_stale_one(self):
        self.assertEqual(call(READ, a=[cut_off(9)], b=[{"id": 1}])[0], {"id": 1})
        self.assertEqual(call(READ, a=[cut_off(9)], b=[cut_off(2)], c=[failure()])[0], cut_off(2))

    def test_another_clusters_controllers_are_not_tried_again(self):
        outcome, asked = call(READ, a=[failure(untrusted=True)], b=[failure(untrusted=True)])
        self.assertEqual((outcome.code, len(asked)), ("unauthenticated", 2))


@mock.patch.dict(os.environ, clear=True)
class Settings(unittest.TestCase):
    def read(self, data, **given):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.path = Path(directory.name, "client.yaml")
        self.path.write_bytes(data)
        return _profile.complete(_profile.Profile(**given), str(self.path))

    def test_an_argument_beats_the_environment_which_beats_the_file(self):
        os.environ.update(SPLAY_CONTROLLERS="e:1, e:2", SPLAY_TOKEN="theirs")
        text = "controllers: [f:1]\r\nca_file: ca.pem\r\ntoken_file: t\r\n"
        for encoding in ("utf-8", "utf-8-sig", "utf-16"):
            profile = self.read(text.encode(encoding), token="mine")
            want = _profile.Profile(["e:1", "e:2"], str(self.path.parent / "ca.pem"), "", "mine")
            self.assertEqual(profile, want)

    def test_the_token_of_a_sign_in_is_found_only_for_its_own_cluster(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        os.environ.update(XDG_CONFIG_HOME=str(folder))
        config = f"{{controllers: [f:1], ca_file: {folder}/ca.pem}}".encode()
        token = folder / "splay/ba7816bf8f01cfea.token"  # after the SHA-256 of "abc"
        token.parent.mkdir()
        token.write_text("mine")
        (folder / "ca.pem").write_text("abc")
        self.assertEqual(self.read(config).read_token(), "mine")
        (folder / "ca.pem").write_text("another")
        with self.assertRaisesRegex(ValueError, "token: none is configured"):
            self.read(config)

    def test_the_token_of_a_sign_in_is_found_after_its_ca_file_has_changed(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        os.environ.update(XDG_CONFIG_HOME=str(folder))
        token = folder / "splay/c085ed81f9f4bddc.token"  # after the SHA-256 of "abcf:1"
        token.parent.mkdir()
        token.write_text("mine")
        certificate = "-----BEGIN CERTIFICATE-----\n{}\n-----END CERTIFICATE-----\n"
        (folder / "ca.pem").write_text(certificate.format("bmV3") + certificate.format("YWJj"))
        config = "{{controllers: [{}], ca_file: {}/ca.pem}}"
        self.assertEqual(self.read(config.format("f:1", folder).encode()).read_token(), "mine")
        with self.assertRaisesRegex(ValueError, "token: none is configured"):
            self.read(config.format("f:1, other:1", folder).encode())

    def test_a_bad_file_is_refused_with_its_cause_and_no_secret(self):
        for text, cause in [
            ("controlers: [a:1]", "no setting 'controlers'"),
            ("controllers: a:1", "must be a list"),
            ("{controllers: [a], ca_file: c, token: secret}", "'a' is not host:port"),
            ("token: secret: x", "not valid YAML at line 1"),
            ("", "controllers: none is configured"),
        ]:
            with self.subTest(text), self.assertRaisesRegex(ValueError, cause) as caught:
                self.read(text.encode())
            self.assertNotIn("secret", str(caught.exception))
