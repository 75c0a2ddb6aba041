# A gateway's passing fault was called damage, and a silent registry held a job for six minutes

**How it showed.** An independent tester (a model) had a mock token service answer with a gateway's page or 404, cut a layer that had no stated length, and omitted a manifest's digest. Each failed the job at once, as damaged or missing. Another froze a registry, and the job failed after 394 s.

**The cause.** Any error that was not known counted as damage, and any 404 as the image's. Only the pauses between tries used up the two minutes, and each of nine tries waited 30 s.

**The fix.** A request that the registry has not answered, and a layer that ends short of its size, are tried again. A manifest's missing digest or length is worked out from the manifest. A token service's 400 with the code DENIED is a refusal. A short try that times out counts against the patience.

**The cost.** A token service that is set up wrongly now takes two minutes to fail a job.

**The test.** `TestAFaultOfAGatewayIsNotTakenForTheImages` and `TestARegistryIsTriedForAboutItsPatienceHoweverItFails`.
