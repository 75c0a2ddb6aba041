"""Data-parallel training on CPU, with splay's hook.

splay submit --gpus 16 -- python train.py
splay submit --gpus 16 -- torchrun train.py    # a process for each accelerator
"""

import argparse
import time

import torch
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel

import splay.pytorch

WIDTH = 512
BATCH = 256


def train(steps: int, batches: int, pause_s: float) -> None:
    rank, ranks = distributed.get_rank(), distributed.get_world_size()
    torch.manual_seed(0)
    truth = torch.randn(WIDTH, 1) / WIDTH**0.5
    model = DistributedDataParallel(nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.ReLU(), nn.Linear(WIDTH, 1)))
    model.register_comm_hook(None, splay.pytorch.ddp_hook())
    optimizer = torch.optim.SGD(model.parameters(), lr=0.03)
    torch.manual_seed(1 + rank)

    def backward() -> float:
        inputs = torch.randn(BATCH, WIDTH)
        loss = nn.functional.mse_loss(model(inputs), inputs @ truth)
        (loss / batches).backward()
        return float(loss.item())

    for step in range(1, steps + 1):
        waited = splay.pytorch.compute()
        with model.no_sync():
            for _ in range(batches - 1):
                backward()
        loss = backward()  # this one averages the gradients over the ranks, and marks the exchange
        optimizer.step()
        optimizer.zero_grad()
        time.sleep(pause_s)
        print(f"rank {rank} of {ranks}: step {step}, loss {loss:.4f}, waited {waited:.3f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description="Fit a small network to a random linear map.")
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--batches", type=int, default=200, help="batches accumulated in a step")
    parser.add_argument("--pause", type=float, default=0.5, help="seconds that stand for a slow exchange")
    args = parser.parse_args()
    torch.set_num_threads(1)
    distributed.init_process_group("gloo")  # finds the others through splay's variables
    train(args.steps, args.batches, args.pause)
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()
