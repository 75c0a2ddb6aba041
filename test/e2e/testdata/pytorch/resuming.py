"""Trains with its gang, saves in /out on SIGTERM, and resumes from there until /out/enough exists."""

import os
import signal
import time
from pathlib import Path

import torch
import torch.distributed as dist

stops: list[int] = []
signal.signal(signal.SIGTERM, lambda number, _: stops.append(number))
dist.init_process_group("gloo")
rank, checkpoint = dist.get_rank(), Path("/out/checkpoint")
samples = torch.tensor([[float(word)] for word in Path("/data/samples").read_text().split()])

model, step = torch.nn.Linear(1, 1), 0
if checkpoint.exists():
    weights, step = torch.load(checkpoint)
    model.load_state_dict(weights)
print(f"rank {rank} begins after step {step}, with the token {os.environ['TOKEN']}")
shared = torch.nn.parallel.DistributedDataParallel(model)
optimizer = torch.optim.SGD(shared.parameters(), lr=0.01)

while True:
    optimizer.zero_grad()
    (shared(samples) - 2 * samples).square().mean().backward()
    optimizer.step()
    step += 1
    print(f"rank {rank} has made step {step}")
    ending = torch.tensor([len(stops), Path("/out/enough").exists()])
    dist.all_reduce(ending)  # so that the ranks end after the same step
    if ending.any():
        break
    time.sleep(0.1)

if rank == 0:
    torch.save((model.state_dict(), step), checkpoint)
    print(f"saved step {step}")
dist.destroy_process_group()
raise SystemExit(0 if ending[1] else 1)
