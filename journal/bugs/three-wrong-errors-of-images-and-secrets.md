# Three wrong errors of images and secrets

**Found by** an independent tester (a model), on real processes with Debian's `docker-registry`.

- **A secret that was not UTF-8 was printed in the error that refused it.** The client shows bad text unless it may be a secret, and knew only of a job's variables. A binary key or a password in Latin-1 so reached the terminal, or a pipeline's log. See `TestASecretThatIsNotUTF8IsRefusedUnseen`.
- **A registry with an unknown authority, or with no TLS, "did not answer".** Go's HTTP client wraps every error as the network's. The jobs held their nodes for 138 and 94 s of retries, and the manual then said to submit them again. They now fail at once, with a cause of their own. See `TestARegistryThatFailsTLSIsNotSaidToBeSilent`.
- **A hard link to a FIFO or a device made its image "damaged".** The first name was dropped, and the link then had no target. It is now dropped too, if both are in one layer. See `TestAHardLinkToAFIFOIsDroppedWithIt`.
