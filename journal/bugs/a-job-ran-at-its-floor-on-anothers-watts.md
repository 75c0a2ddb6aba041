# A job that started on another's watts ran under the least level

**Found by** a reviewer (a model), in a caveat of promise 3. In simulation, two jobs drew little for 200 s, and a third started on the difference. It then had 762 W of its 1,000 W for as long as they computed.

**Cause.** A measurement promises nothing of the future. Once the lenders grow, some job must be slowed or stopped, and any job could borrow, whether or not it had agreed to be stopped.

**Fix.** Only a preemptible job starts on those watts, and every controller checks that. Slurm's and Kueue's reservations do not. The entry that stores the higher measurement also queues the borrowers again, so no change of leader comes between the two. A cut still stops no job, so borrowers only give way while a cap is short already.

**Cost.** A dense site whose jobs are not preemptible runs fewer at once. With no borrowing, [an earlier simulation](../admission-by-draw.md) of such a site had a goodput of 0.531 for 0.766. That was not measured again. A lower least level gives the work back, and is then a promise that holds. A borrower loses its work since its last checkpoint.

**Test.** `TestAJobThatStartedOnAnothersWattsKeepsTheLeastLevel`, which showed the bug before the fix.
