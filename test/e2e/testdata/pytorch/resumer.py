"""Trains until SIGUSR1, saves and exits with 0. Its next attempt resumes and finishes."""

import json
import os
import signal
import sys
import time
from pathlib import Path

import torch

rank = os.environ["RANK"]
signals: list[int] = []
signal.signal(signal.SIGUSR1, lambda number, _: signals.append(number))

model = torch.nn.Linear(8, 1)
checkpoint = Path(f"checkpoint.{rank}")
if checkpoint.exists():
    model.load_state_dict(torch.load(checkpoint))
    print(f"rank {rank} has resumed")
    sys.exit()

optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
for batch in torch.utils.data.DataLoader(torch.randn(100_000, 8), num_workers=2):
    optimizer.zero_grad()
    model(batch).square().mean().backward()
    optimizer.step()
    Path(f"training.{rank}").touch()
    time.sleep(0.1)
    if signals:
        notice = json.loads(Path(os.environ["SPLAY_NOTICE"]).read_text())
        torch.save(model.state_dict(), checkpoint)
        print(f"rank {rank} has saved for {notice['cause']}, after {len(signals)} SIGUSR1")
        break
