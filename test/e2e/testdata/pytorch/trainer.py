"""Trains on batches from some loader processes, and saves on SIGTERM: trainer.py LOADERS SAVE_SECONDS."""

import os
import signal
import sys
import time
from pathlib import Path

import torch

loaders, save_seconds = int(sys.argv[1]), float(sys.argv[2])
rank = os.environ["RANK"]
signals: list[int] = []
signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))

model = torch.nn.Linear(8, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
for batch in torch.utils.data.DataLoader(torch.randn(100_000, 8), num_workers=loaders):
    optimizer.zero_grad()
    model(batch).square().mean().backward()
    optimizer.step()
    Path(f"training.{rank}").touch()
    time.sleep(0.1)
    if signals:
        print("saving")
        time.sleep(save_seconds)
        torch.save(model.state_dict(), f"checkpoint.{rank}")
        print(f"rank {rank} has saved, after {len(signals)} SIGTERM")
        break
