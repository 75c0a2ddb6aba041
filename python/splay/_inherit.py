"""What a job takes from the process that submits it. The rules are those of client/inherit.go."""

from __future__ import annotations

import contextlib
import os
import shutil
from typing import Any

_SYSTEM_DIRS = ("/bin", "/usr/bin", "/usr/local/bin")  # these are in every node's PATH
_USUAL_UMASK = 0o022
_LEAST_UMASK = 0o002  # nobody is given files that everybody can write, unless they ask


def inherit(spec: Any) -> Any:
    """Return a job with an absolute directory, and with this process's programs and umask by default."""
    if not _has_command(spec):
        return spec
    env = dict(spec.get("env") or {})
    defaults = {
        "SPLAY_PATH": "" if "PATH" in env or spec.get("image") else _program_dirs(spec["command"][0]),
        "SPLAY_UMASK": _passed_umask(),
    }
    for name, value in defaults.items():
        if value:
            env.setdefault(name, value)
    if spec.get("dir"):  # with none it runs in its account's home, since the nodes may lack this directory
        spec = {**spec, "dir": _absolute(spec["dir"])}
    return {**spec, "env": env}


def _has_command(spec: Any) -> bool:
    """Tell a real job from a simulated one, and from a malformed one, which the controller will refuse."""
    if not isinstance(spec, dict):
        return False
    command = spec.get("command")
    if not isinstance(command, list) or not command or not isinstance(command[0], str):
        return False
    return isinstance(spec.get("env") or {}, dict) and isinstance(spec.get("dir") or "", str)


def _program_dirs(command: str) -> str:
    """Return the directories in which this process finds a program and Python, in the order of its PATH."""
    if not os.path.dirname(command) and not shutil.which(command):  # this is not the job's environment
        return ""
    found = [shutil.which(program) for program in (command, "python3") if not os.path.dirname(program)]
    dirs = {os.path.normpath(os.path.dirname(path)) for path in found if path and os.path.isabs(path)}
    entries = dict.fromkeys(os.path.normpath(entry) for entry in os.get_exec_path())
    return ":".join(entry for entry in entries if entry in dirs and entry not in _SYSTEM_DIRS)


def _passed_umask() -> str:
    """Return this process's umask unless that is the usual one. Only Linux tells it."""
    unreadable = contextlib.suppress(OSError, IndexError)
    with unreadable, open("/proc/self/status", "rb") as status:  # os.umask would change it
        mask = int(status.read().split(b"\nUmask:")[1].split()[0], 8) | _LEAST_UMASK
        if mask != _USUAL_UMASK:
            return f"{mask:03o}"
    return ""


def _absolute(directory: str) -> str:
    """Return a directory from the root. The node follows any "..", since that may come after a link."""
    if directory.startswith("/"):
        return directory
    if (directory + "/").startswith("~/"):
        return os.path.expanduser(directory)
    return _working_dir() if directory == "." else os.path.join(_working_dir(), directory)


def _working_dir() -> str:
    """Return the shell's name for the working directory if it is right. The nodes may know only that."""
    named = os.environ.get("PWD", "")
    with contextlib.suppress(OSError):
        if os.path.isabs(named) and os.path.samefile(named, "."):
            return named
    return os.getcwd()
