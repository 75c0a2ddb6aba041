# A rotation that was given up lost secrets, which were still listed as set

**How it showed.** An independent tester (a model) set a secret after step 2 of a rotation, and then went back to the old key as the manual says, on real processes. The secret was still listed, and a job that named it was accepted and then failed. A registry's login that could not be read was passed over in silence.

**The cause.** A secret is encrypted under the key that signs, and neither the list nor a submission tried to open it.

**The fix.** The list marks such a secret as lost, and a new job that needs it, or whose registry's login it is, is refused with the cause. A repeat of a submission that was taken is still answered with its job.

**What we did not do.** Encrypting under the old key until step 3 would keep the value. But a rotation is also the remedy for a stolen key, and the manual has people set their secrets again for that. They would then be readable by the thief. The value is lost only if every copy of the new key is, and its user can set it again.

**The cost.** A submission decrypts its secrets once.

**The test.** `TestASecretOfALostKeyIsListedSoAndRefusesItsJobs`.
