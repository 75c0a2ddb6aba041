"""Find the cluster as the command line does."""

from __future__ import annotations

import base64
import hashlib
import os
import re
import sys
from dataclasses import dataclass, field, fields
from pathlib import Path

_LARGEST_FILE = 1 << 20


@dataclass
class Profile:
    """The settings of client.yaml. An empty one is not given."""

    controllers: list[str] = field(default_factory=list)
    ca_file: str = ""
    token_file: str = ""
    token: str = field(default="", repr=False)

    def over(self, base: Profile) -> Profile:
        """Return this profile, with each setting that it lacks taken from another."""
        tokens = self if self.token or self.token_file else base
        controllers = self.controllers or base.controllers
        return Profile(controllers, self.ca_file or base.ca_file, tokens.token_file, tokens.token)

    def lacks(self) -> str:
        """Return the name of a setting that is not given, if there is one."""
        needed = {
            "controllers": self.controllers,
            "ca_file": self.ca_file,
            "token": self.token or self.token_file,
        }
        return next((name for name, value in needed.items() if not value), "")

    def read_token(self) -> str:
        token = (self.token or read_text(Path(self.token_file))).strip()
        if not re.fullmatch("[!-~]+", token):
            raise ValueError("token: must be one word of ASCII, as `splay tokens create` printed it")
        return token


def complete(given: Profile, config: str) -> Profile:
    """Take each setting that is not given from the environment, or else from the client's file."""
    environment = Profile(
        split_addresses(os.environ.get("SPLAY_CONTROLLERS", "")),
        os.environ.get("SPLAY_CA_FILE", ""),
        os.environ.get("SPLAY_TOKEN_FILE", ""),
        os.environ.get("SPLAY_TOKEN", ""),
    )
    profile = given.over(environment)
    path = config or os.environ.get("SPLAY_CONFIG") or _default_path()
    if path and profile.lacks():
        profile = profile.over(_read(Path(path)))
    if profile.lacks() == "token":
        profile = profile.over(_signed_in(profile))
    if profile.lacks():
        raise ValueError(f"{profile.lacks()}: none is configured; give it, or config, or run `splay up`")
    for address in profile.controllers:
        port = re.fullmatch(r".+:([0-9]{1,5})", address)
        if not port or int(port[1]) > 65535:
            raise ValueError(f"controllers: {address!r} is not host:port")
    return profile


def split_addresses(text: str) -> list[str]:
    return text.replace(",", " ").split()


def read_text(path: Path) -> str:
    return _read_bytes(path).decode("utf-8-sig", errors="replace")


def _read_bytes(path: Path) -> bytes:
    with path.open("rb") as file:
        data = file.read(_LARGEST_FILE + 1)
    if len(data) > _LARGEST_FILE:
        raise ValueError(f"{path}: the file is larger than 1 MiB")
    return data


def _read(path: Path) -> Profile:
    import yaml  # here, so that the hook needs no other package

    try:
        settings = yaml.load(_read_bytes(path), yaml.BaseLoader) or {}  # every scalar stays text
    except yaml.YAMLError as error:  # its text would quote the line, which may hold the token
        mark = getattr(error, "problem_mark", None)
        raise ValueError(f"{path}: not valid YAML" + (f" at line {mark.line + 1}" if mark else "")) from None
    if not isinstance(settings, dict):
        raise ValueError(f"{path}: must be a mapping of settings")
    for name, value in settings.items():
        if name not in [setting.name for setting in fields(Profile)]:
            raise ValueError(f"{path}: there is no setting {name!r}")
        if name == "controllers":
            if not isinstance(value, list) or not all(isinstance(item, str) for item in value):
                raise ValueError(f"{path}: controllers: must be a list of host:port")
        elif not isinstance(value, str):
            raise ValueError(f"{path}: {name}: must be text")
        elif name.endswith("_file") and value:
            settings[name] = str(path.parent / value)
    return Profile(**settings)


def _signed_in(profile: Profile) -> Profile:
    """Return the latest token's file that `splay login` wrote for the profile's cluster, if there is one.

    One copy is named for the whole CA file, and one for each certificate together with the controllers.
    """
    ca = _read_bytes(Path(profile.ca_file))
    controllers = ",".join(sorted(profile.controllers)).encode()
    certificates = re.findall(rb"-----BEGIN CERTIFICATE-----(.*?)-----END", ca, re.DOTALL)
    subjects = [ca, *(base64.b64decode(text) + controllers for text in certificates)]
    paths = [_config_dir() / f"{hashlib.sha256(subject).hexdigest()[:16]}.token" for subject in subjects]
    written = [path for path in paths if path.exists()]
    return Profile(token_file=str(max(written, key=os.path.getmtime, default="")))


def _config_dir() -> Path:
    return _user_dir("XDG_CONFIG_HOME", ".config", "Library/Application Support") / "splay"


def _default_path() -> Path | None:
    """Return the file of a `splay up` that is running, or the user's, or the machine's."""
    paths = [
        *_announced(),
        _config_dir() / "client.yaml",
        Path("/etc/splay/client.yaml"),
    ]
    return next((path for path in paths if os.path.exists(path)), None)


def _announced() -> list[Path]:
    """Return the files of this user's running clusters: those in this directory first, then the newest.

    Each keeps a lock on a notice that holds its file's path.
    """
    import fcntl

    found = []
    for notice in (_user_dir("XDG_CACHE_HOME", ".cache", "Library/Caches") / "splay/running").glob("*"):
        try:
            with notice.open("rb") as file:
                path, written = Path(os.fsdecode(file.read())), os.fstat(file.fileno()).st_mtime
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            found.append((path.parent.parent == Path.cwd(), written, path))
        except FileNotFoundError:  # it has just ended
            pass
    return [path for _, _, path in sorted(found, reverse=True)]


def _user_dir(variable: str, usual: str, on_macos: str) -> Path:
    home = Path(os.path.expanduser("~"))
    if sys.platform == "darwin":
        return home / on_macos
    return Path(os.environ.get(variable) or home / usual)
