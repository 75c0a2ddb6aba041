"""Run by test/e2e beside three real controllers, whose process ids are its arguments."""

import os
import signal
import sys

import splay


def fails(call, **request):
    try:
        call(**request)
    except splay.Error as error:
        return error
    raise AssertionError(f"{request} was taken")


cluster = splay.Client(timeout=60)
pids = dict(enumerate(map(int, sys.argv[1:]), start=1))
spec = {"gpus": 1, "command": ["echo", "naïve"], "dir": "/"}

job = cluster.wait(cluster.submit(spec=spec)["id"])
assert job["state"] == "JOB_STATE_DONE", job
assert cluster.read_logs(id=job["id"])["data"].decode() == "naïve\n"
assert fails(cluster.get_job, id=job["id"] + 1).code == "not_found"
assert "gups" in str(fails(cluster.submit, spec={"gups": 1}))

# Each client first asks a controller of its own choice, which may be the frozen one.
leader = next(c["id"] for c in cluster.list_controllers()["controllers"] if c["leader"])
os.kill(pids[leader], signal.SIGSTOP)
try:
    ids = [splay.Client(timeout=60).submit(spec=spec)["id"] for _ in range(8)]
finally:
    os.kill(pids[leader], signal.SIGCONT)

# A raise is refused without a ticket.
cluster.set_cap(cap_w=60e3)
assert cluster.get_site(consistency="CONSISTENCY_STRICT")["cap_w"] == 60e3
changed = cluster.list_events(kinds=["cap"], consistency="CONSISTENCY_STRICT")["events"][0]
assert changed["changes"][0]["new"] == "60000", changed
assert cluster.get_usage(all_months=True, by=["user"])["rows"][0]["user"] == job["user"]
listed = cluster.list_jobs(consistency="CONSISTENCY_STRICT")["jobs"]
assert sorted(j["id"] for j in listed) == [job["id"], *ids], listed

event = """{"id": "e", "intervalPeriod": {"start": "0001-01-01", "duration": "PT1H"},
    "intervals": [{"payloads": [{"type": "IMPORT_CAPACITY_LIMIT", "values": [70]}]}]}"""
assert cluster.curtail(openadr_event=event)["curtailments"][0]["cap_w"] == 70e3

for pid in pids.values():
    os.kill(pid, signal.SIGKILL)
hasty = splay.Client(timeout=0.2)
assert fails(hasty.get_site).temporary
assert not isinstance(fails(hasty.submit, spec=spec), splay.OutcomeUnknown)
