import importlib.util
import os
import tempfile
import threading
import unittest
from unittest import mock

import splay

if importlib.util.find_spec("torch"):
    import torch
    from torch import distributed, nn

    import splay.pytorch


@unittest.skipUnless(importlib.util.find_spec("torch"), "PyTorch is not installed")
class PyTorchTest(unittest.TestCase):
    def setUp(self):
        self.steps = []
        self.patch(mock.patch.dict(os.environ, SPLAY_HOOK="unused"))
        self.patch(mock.patch.object(splay._agent, "tell", self.tell))

    def patch(self, patcher):
        self.addCleanup(patcher.stop)
        return patcher.start()

    def tell(self, line, *, reply):
        self.steps.append(line.decode().strip())
        return 0.0

    def join_world(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        distributed.init_process_group(
            "gloo", init_method=f"file://{folder.name}/store", rank=0, world_size=1
        )
        self.addCleanup(distributed.destroy_process_group)

    def test_gradients_are_averaged_over_the_models_own_group(self):
        self.join_world()
        group = distributed.new_group([0])
        model = nn.parallel.DistributedDataParallel(nn.Linear(1, 1), process_group=group)
        model.register_comm_hook(None, splay.pytorch.ddp_hook())
        all_reduce = self.patch(mock.patch.object(distributed, "all_reduce", wraps=distributed.all_reduce))
        model(torch.ones(1)).backward()
        self.assertIs(all_reduce.call_args.kwargs["group"], group)

    def test_the_exchange_is_marked_once_and_before_the_last_all_reduce(self):
        self.join_world()
        layers = nn.Sequential(*(nn.Linear(600, 600) for _ in range(3)))
        model = nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=1)

        def reduce(state, bucket):
            self.steps.append("reduce")
            return splay.pytorch.allreduce_hook(state, bucket)

        model.register_comm_hook(None, splay.pytorch.ddp_hook(reduce))
        for _ in range(3):  # DDP settles its buckets in the first steps
            self.steps.clear()
            splay.pytorch.compute()
            with model.no_sync():
                model(torch.ones(600)).sum().backward()
            model(torch.ones(600)).sum().backward()
        self.assertEqual(self.steps, ["compute", "reduce", "reduce", "exchange", "reduce"])

    def test_the_marks_wait_for_the_device_and_python_does_not(self):
        reached = threading.Event()
        cuda = self.patch(mock.patch.object(torch, "cuda"))
        cuda.Event.return_value.synchronize = reached.wait
        cuda.current_stream.return_value.synchronize = reached.set
        splay.pytorch.exchange()
        self.assertEqual(self.steps, [])
        splay.pytorch.compute()
        self.assertEqual(self.steps, ["exchange", "compute"])

    def test_the_waiting_thread_first_chooses_the_callers_device(self):
        cuda = self.patch(mock.patch.object(torch, "cuda"))
        cuda.current_device = lambda: 3 if threading.current_thread() is threading.main_thread() else 0
        splay.pytorch.exchange()
        splay.pytorch.compute()
        cuda.Event.return_value.synchronize.assert_called_once()
        calls = cuda.mock_calls
        self.assertLess(calls.index(mock.call.set_device(3)), calls.index(mock.call.Event().synchronize()))

    def test_the_device_is_left_alone_outside_splay(self):
        del os.environ["SPLAY_HOOK"]
        cuda = self.patch(mock.patch.object(torch, "cuda"))
        splay.pytorch.compute()
        splay.pytorch.exchange()
        self.assertEqual(cuda.mock_calls, [])
