"""splay's marks for PyTorch, set where the accelerator is and not where Python is.

    model = DistributedDataParallel(model)
    model.register_comm_hook(model.process_group, splay.pytorch.ddp_hook())
    for batch in loader:
        splay.pytorch.compute()
        model(batch).backward()
        optimizer.step()

CUDA runs behind Python, and DDP averages the gradients inside backward(). So no
line of a training loop lies between the computing and the exchange.
"""

# DDP inspects a hook's annotations, so they must not be postponed here.

import gc
import os
import threading
from typing import Any, Callable, Optional

import torch
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook
from torch.nn.parallel import DistributedDataParallel

import splay

__all__ = ["compute", "ddp_hook", "exchange"]

_CommHook = Callable[[Any, torch.distributed.GradBucket], torch.futures.Future[torch.Tensor]]

_announcer: Optional[threading.Thread] = None  # waits for the device to reach the latest exchange


def _on_cuda() -> bool:
    return bool(os.environ.get("SPLAY_HOOK") and torch.cuda.is_initialized())


def compute() -> float:
    """Wait for the device to finish the last step, and then do as splay.compute()."""
    if _on_cuda():
        torch.cuda.current_stream().synchronize()
    if _announcer is not None:
        _announcer.join()
    return splay.compute()


def exchange() -> None:
    """Announce the exchange once the device has done the work queued so far. This does not wait."""
    global _announcer
    if not _on_cuda():
        splay.exchange()
        return
    # A blocking event lets the thread sleep; the default kind would spin on a core.
    reached = torch.cuda.Event(blocking=True)
    reached.record()
    device = torch.cuda.current_device()

    def announce() -> None:
        torch.cuda.set_device(device)  # a new thread is on device 0, and could open a context there
        reached.synchronize()
        splay.exchange()

    _announcer = threading.Thread(target=announce, name="splay", daemon=True)
    _announcer.start()


def _groups() -> dict[int, Any]:
    """Return the process group of every DDP model's parameters, by their addresses.

    DDP tells a hook neither its model nor its group, so the models are looked for among all objects.
    """
    models = [found for found in gc.get_objects() if issubclass(type(found), DistributedDataParallel)]
    return {p.data_ptr(): model.process_group for model in models for p in model.parameters()}


def ddp_hook(reduce: _CommHook = allreduce_hook) -> _CommHook:
    """Return a hook for register_comm_hook that marks the exchange and leaves the averaging to reduce.

    Earlier buckets are averaged while the backward pass still computes. The device
    goes quiet only when the last one is ready. With the default reduce and a state
    of None, the averaging is over the model's own process group, as without a hook.
    """
    groups: dict[int, Any] = {}

    def hook(state: Any, bucket: torch.distributed.GradBucket) -> torch.futures.Future[torch.Tensor]:
        if state is None and reduce is allreduce_hook:
            parameter = bucket.parameters()[0].data_ptr()
            if parameter not in groups:
                groups.update(_groups())
            state = groups.setdefault(parameter, None)
        if bucket.is_last():
            exchange()
        return reduce(state, bucket)

    return hook
