# An accepted `sensor_noise` crashed the agent

Found by an independent tester (a model). With `sensor_noise: 0.25` the agent panicked at a job of one accelerator, and with 5, `.inf` or `.nan` at any job.

**Cause.** Five deviations under a draw is then a negative draw, which had a negative bin in the histogram of draws. Nothing bounded the setting.

**Fix.** A draw under 0 has the lowest bin. The agent refuses, by name, a noise outside 0 to 1, a lag or an average outside 0 to 60 s, and a negative `idle_w`.

**Tests.** `TestNoAcceptedSettingCrashesTheAgent` runs an agent at the ends of each range. `TestASensorSettingOutOfRangeIsRefusedByName`.
