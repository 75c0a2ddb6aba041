"""Trains with Lightning, which starts a worker for each of the task's accelerators by itself."""

import os
from typing import Any

import pytorch_lightning
import torch


class Model(pytorch_lightning.LightningModule):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self.layer = torch.nn.Linear(8, 1)

    def training_step(self, batch: Any) -> Any:
        return self.layer(batch).square().mean()

    def configure_optimizers(self) -> Any:
        return torch.optim.SGD(self.parameters(), lr=0.01)


trainer = pytorch_lightning.Trainer(
    accelerator="cpu",
    devices=int(os.environ["NPROC_PER_NODE"]),
    num_nodes=int(os.environ["NNODES"]),
    strategy="ddp",
    max_steps=3,
    barebones=True,
)
trainer.fit(Model(), torch.utils.data.DataLoader(torch.randn(64, 8), num_workers=1))
print(f"rank {trainer.global_rank} of {trainer.world_size} has trained")
