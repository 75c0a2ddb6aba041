// Each rank adds its number to a sum, once before and once after the file "go" appears.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void reduce(const char *when) {
	int rank, size, sum;
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	MPI_Comm_size(MPI_COMM_WORLD, &size);
	MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
	printf("%s: rank %d of %d in task %s has %d\n", when, rank, size, getenv("NODE_RANK"), sum);
	fflush(stdout);
}

int main(int argc, char **argv) {
	MPI_Init(&argc, &argv);
	reduce("before");
	while (access("go", F_OK) != 0)
		usleep(50000);
	reduce("after");
	return MPI_Finalize();
}
