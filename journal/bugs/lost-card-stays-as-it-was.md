# A lost accelerator was taken to go on as it last was

An independent tester (a model) made a card fall off the bus. Its job was billed on at the last reading, 18 kJ in 30 s. On a node that adopts jobs, the card's last list of processes became a new job that never ended.

The meter multiplied the last believable mean by all of the task's cards, and a list that could not be renewed was kept whole.

A card with no believable reading is now billed for 3 s more, which bridges a hiccup, and then not at all. So a job on a card that works, but whose sensor has failed, is billed too little. A list that is out of date keeps only the processes that still live. Those that the agent cannot see, in another PID namespace, are kept for 20 s.

`TestAnAcceleratorThatGivesNoReadingIsNotBilledOn` and `TestAnAcceleratorThatFailsOrHangsKeepsOnlyProcessesThatLive` show it.
