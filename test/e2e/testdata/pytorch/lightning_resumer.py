"""Trains with Lightning until SIGUSR1, saves and exits with 0. Its next attempt resumes and finishes."""

import os
import signal
import time
from pathlib import Path
from typing import Any

import pytorch_lightning
import torch

signals: list[int] = []
signal.signal(signal.SIGUSR1, lambda number, _: signals.append(number))
checkpoint = Path("last.ckpt")
resumes = checkpoint.exists()


class Model(pytorch_lightning.LightningModule):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self.layer = torch.nn.Linear(8, 1)

    def training_step(self, batch: Any) -> Any:
        return self.layer(batch).square().mean()

    def configure_optimizers(self) -> Any:
        return torch.optim.SGD(self.parameters(), lr=0.01)

    def on_train_batch_end(self, *_: Any) -> None:
        Path(f"training.{self.global_rank}").touch()
        time.sleep(0.1)
        # Each node's first worker starts its others, and so only that one gets the signal.
        if self.trainer.strategy.reduce_boolean_decision(bool(signals) or resumes, all=False):
            self.trainer.save_checkpoint(checkpoint)
            self.trainer.should_stop = True


trainer = pytorch_lightning.Trainer(
    accelerator="cpu",
    devices=int(os.environ["NPROC_PER_NODE"]),
    num_nodes=int(os.environ["NNODES"]),
    strategy="ddp",
    max_epochs=1000,
    barebones=True,
)
loader = torch.utils.data.DataLoader(torch.randn(100_000, 8), num_workers=1)
trainer.fit(Model(), loader, ckpt_path=checkpoint if resumes else None)
print(f"rank {trainer.global_rank} has {'resumed' if resumes else 'saved'}, after {len(signals)} SIGUSR1")
