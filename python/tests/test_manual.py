"""The manual's example of the client."""

import contextlib
import io
import re
import unittest
from pathlib import Path
from unittest import mock

PIECE = 256 * 1024


class Example(unittest.TestCase):
    def test_it_prints_all_of_a_long_log(self):
        page = (Path(__file__).parents[2] / "docs/reference/api.md").read_text()
        example = re.search(r"```python\n(.*?)```", page, re.DOTALL).group(1)
        log = b"a line\n" * 100_000 + b"the last line\n"

        def read_logs(id, offset=0):
            data = log[offset : offset + PIECE]
            return {"data": data, "next_offset": offset + len(data)}

        printed = io.TextIOWrapper(io.BytesIO(), write_through=True)
        with mock.patch("splay.Client") as client, contextlib.redirect_stdout(printed):
            client.return_value.read_logs = read_logs
            exec(example, {})
        self.assertTrue(printed.buffer.getvalue().endswith(log))
