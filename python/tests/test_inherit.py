"""What a submitted job takes from its caller."""

import json
import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import splay


def submitted(**spec):
    client = splay.Client.__new__(splay.Client)
    client._pool, client._timeout_s = mock.Mock(), 1
    client._pool.call.return_value = {}
    client.submit(spec=spec)
    return json.loads(client._pool.call.call_args.args[0].body())["spec"]


class Inheriting(unittest.TestCase):
    def setUp(self):
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        self.addCleanup(os.chdir, os.getcwd())
        self.addCleanup(os.umask, os.umask(0o022))
        self.here = Path(scratch.name).resolve()
        os.chdir(self.here)

    def test_a_job_finds_its_program_and_python_where_the_caller_does(self):
        for program in ("venv/python3", "conda/python3", "conda/make"):
            Path(program).parent.mkdir(exist_ok=True)
            Path(program).touch(0o700)
        path = f"{self.here}/venv:{self.here}/conda"
        with mock.patch.dict(os.environ, PATH=f"/nowhere:{path}/"):
            self.assertEqual(submitted(command=["make"])["env"], {"SPLAY_PATH": path})
            self.assertEqual(submitted(command=["conda/make"])["env"], {"SPLAY_PATH": f"{self.here}/venv"})
            self.assertEqual(submitted(command=["only-on-nodes"])["env"], {})
            for own in ({"PATH": "/opt"}, {"SPLAY_PATH": ""}):
                self.assertEqual(submitted(command=["make"], env=own)["env"], own)

    def test_only_a_relative_directory_is_taken_from_the_callers(self):
        self.assertNotIn("dir", submitted(command=["true"]))
        wanted = {".": f"{self.here}", "run": f"{self.here}/run", "~/run": "/home/ada/run", "/srv": "/srv"}
        with mock.patch.dict(os.environ, HOME="/home/ada"):
            for directory, want in wanted.items():
                self.assertEqual(submitted(command=["true"], dir=directory)["dir"], want)

    @unittest.skipUnless(os.path.exists("/proc/self/status"), "only Linux tells the umask")
    def test_an_unusual_umask_is_passed_on(self):
        os.umask(0o077)
        self.assertEqual(submitted(command=["true"])["env"]["SPLAY_UMASK"], "077")
        os.umask(0o002)
        self.assertEqual(submitted(command=["true"])["env"]["SPLAY_UMASK"], "002")

    def test_a_simulated_or_malformed_job_is_sent_as_it_is(self):
        for spec in ({"gpus": 1}, {"command": "true"}, {"command": [1]}, {"command": ["true"], "env": "A=b"}):
            self.assertEqual(submitted(**spec), spec)
