import os
import signal
import socket
import tempfile
import threading
import unittest
from unittest import mock

import splay


class FakeAgent:
    """Takes one connection, and answers each question with the next reply."""

    def __init__(self, address, *replies):
        self.heard = []
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.bind(address)
        self.listener.listen()
        self.thread = threading.Thread(target=self.serve, args=(list(replies),), daemon=True)
        self.thread.start()

    def serve(self, replies):
        with self.listener, self.listener.accept()[0] as connection, connection.makefile("rb") as lines:
            for line in lines:
                self.heard.append(line)
                if line != b"exchange\n":
                    connection.sendall(replies.pop(0))

    def finish(self):
        splay._agent.close()
        self.thread.join()
        return self.heard


class HookTest(unittest.TestCase):
    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.address = os.path.join(folder.name, "hook")
        self.sleep = self.patch(mock.patch("time.sleep"))
        self.patch(mock.patch.dict(os.environ, SPLAY_HOOK=self.address))
        self.patch(mock.patch.object(splay, "_agent", splay._Agent()))
        self.patch(mock.patch.object(splay, "_REPLY_S", 30))

    def patch(self, patcher):
        self.addCleanup(patcher.stop)
        return patcher.start()

    def test_announces_edges_and_waits_as_asked(self):
        agent = FakeAgent(self.address, b"wait 250000\n", b"wait 0\n")
        self.assertEqual(splay.compute(), 0.25)
        splay.exchange()
        self.assertEqual(splay.compute(), 0)
        self.assertEqual(agent.finish(), [b"compute\n", b"exchange\n", b"compute\n"])
        self.sleep.assert_called_once_with(0.25)

    def test_a_checkpoint_waits_its_turn_without_sleeping(self):
        agent = FakeAgent(self.address, b"turn 30000000\n", b"turn 999000000\n", b"error unknown\n")
        clock = self.patch(mock.patch("time.monotonic"))
        answers = []
        for clock.return_value in (100, 129, 130, 200, 260, 300):
            answers.append(splay.checkpoint(within=60))
        self.assertEqual(answers, [False, False, True, False, True, True])
        self.assertEqual(agent.finish(), [b"checkpoint 60000000\n"] * 3)
        self.sleep.assert_not_called()

    def test_a_checkpoint_whose_deadline_has_passed_goes_ahead(self):
        agent = FakeAgent(self.address, b"turn 30000000\n")
        self.assertTrue(splay.checkpoint(within=-0.5))
        self.assertEqual(agent.finish(), [b"checkpoint 0\n"])

    def test_a_shorter_span_overrides_a_turn_that_is_pending(self):
        agent = FakeAgent(self.address, b"turn 900000000\n", b"turn 900000000\n")
        clock = self.patch(mock.patch("time.monotonic"))
        answers = []
        for clock.return_value, within in ((100, 3600), (101, 2), (102, 2), (103, 3600)):
            answers.append(splay.checkpoint(within))
        self.assertEqual(answers, [False, False, False, True])
        self.assertEqual(agent.finish(), [b"checkpoint 3600000000\n", b"checkpoint 2000000\n"])

    def test_a_checkpoint_goes_ahead_with_no_agent(self):
        self.assertTrue(splay.checkpoint())
        self.assertRaises(ValueError, splay.checkpoint, float("nan"))

    def test_does_nothing_outside_splay(self):
        del os.environ["SPLAY_HOOK"]
        self.assertEqual(splay.compute(), 0)
        splay.exchange()

    def test_finds_an_agent_that_comes_back(self):
        with mock.patch.object(splay, "_RETRY_S", 0):
            self.assertEqual(splay.compute(), 0)
        agent = FakeAgent(self.address, b"wait 1000\n")
        self.assertEqual(splay.compute(), 0.001)
        agent.finish()

    def test_gives_up_on_a_frozen_agent(self):
        agent = FakeAgent(self.address, b"")
        with mock.patch.object(splay, "_REPLY_S", 0.05):
            self.assertEqual([splay.compute(), splay.compute()], [0, 0])
        self.assertEqual(agent.finish(), [b"compute\n"])

    def test_bounds_the_wait_and_ignores_nonsense(self):
        agent = FakeAgent(self.address, b"wait 999999999999\n", b"wait -5\n", b"error no\n")
        self.assertEqual([splay.compute() for _ in range(3)], [60, 0, 0])
        agent.finish()

    def interrupt_a_reply(self, handler):
        """Run handler as a signal's would be, on the thread that is waiting for the next reply."""
        recv, pending = socket.socket.recv, [handler]

        def interrupted(connection, size):
            reply = recv(connection, size)
            if pending:
                pending.pop()()
            return reply

        self.patch(mock.patch.object(socket.socket, "recv", interrupted))

    def test_a_signal_handler_may_call_during_a_call(self):
        agent, answers = FakeAgent(self.address, b"wait 1000\n"), []
        self.interrupt_a_reply(lambda: answers.append(splay.checkpoint()))
        loop = threading.Thread(target=lambda: answers.append(splay.compute()), daemon=True)
        loop.start()
        loop.join(60)
        self.assertEqual(answers, [True, 0.001])
        agent.finish()

    def test_a_signal_handler_that_raises_leaves_no_reply_for_the_next_call(self):
        agent = FakeAgent(self.address, b"wait 1000\n")
        self.interrupt_a_reply(mock.Mock(side_effect=KeyboardInterrupt))
        self.assertRaises(KeyboardInterrupt, splay.compute)
        self.assertIsNone(splay._agent._socket)
        agent.finish()

    def test_what_a_signal_handler_raises_is_not_taken_for_the_agents_fault(self):
        for error in TimeoutError("timed out"), ConnectionResetError(104, "reset"), ValueError():
            with self.subTest(error=error):
                agent = FakeAgent(self.address, b"wait 1000\n")
                self.addCleanup(
                    signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, mock.Mock(side_effect=error))
                )
                self.interrupt_a_reply(lambda: signal.raise_signal(signal.SIGUSR1))
                self.assertRaises(type(error), splay.compute)
                agent.finish()
                os.unlink(self.address)

    def test_a_handler_that_drops_its_arguments_is_still_known(self):
        def handler(number, frame):
            del number, frame
            raise TimeoutError

        agent = FakeAgent(self.address, b"wait 1000\n")
        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, handler))
        self.interrupt_a_reply(lambda: signal.raise_signal(signal.SIGUSR1))
        self.assertRaises(TimeoutError, splay.compute)
        agent.finish()

    def test_an_absent_agent_raises_nothing_through_a_wrapped_socket(self):
        connect = socket.socket.connect
        self.patch(mock.patch.object(socket.socket, "connect", lambda *arguments: connect(*arguments)))
        self.assertEqual(splay.compute(), 0)

    def test_a_forked_child_drops_the_connection(self):
        agent = FakeAgent(self.address, b"wait 0\n")
        splay.compute()
        child = os.fork()
        if child == 0:
            os._exit(splay._agent._socket is not None)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        splay.exchange()
        self.assertEqual(agent.finish(), [b"compute\n", b"exchange\n"])
