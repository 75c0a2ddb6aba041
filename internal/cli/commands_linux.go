package cli

import "github.com/spf13/cobra"

// linuxCommands lists the daemons, what looks after a node, and the simulations, one constructor a line.
func linuxCommands() []*cobra.Command {
	return []*cobra.Command{
		simCommand(),
		compareCommand(),
		sweepCommand(),
		planCommand(),
		upCommand(),
		benchCommand(),
		controllerCommand(),
		allocatorCommand(),
		agentCommand(),
		guardCommand(),
		backstopCommand(),
		fillerCommand(),
		plantCommand(),
		floorCommand(),
		unlimitCommand(),
		calibrateCommand(),
		observeCommand(),
		wardCommand(),
		superviseCommand(),
		errandCommand(),
		pullCommand(),
	}
}
