# Flags that were empty, repeated or spaced were misread

**Found by** independent testers (models). `curtail to 6kW --on "$rack"` with the variable unset curtailed the whole site. A second `--exclude` replaced the first. `--remove "alice, bob"` left bob in. `--for 3d` was refused.

**Cause.** Each command checked its own flags, and only `cancel` had thought of these.

**Fix.** One function checks the flags of every command that calls the cluster. It refuses an empty value and a second scope, trims the items of a list, and reads spans as the manual says. Other flags may still be repeated, since wrappers rely on the last one winning. The controllers also refuse to remove a user whom a project does not list, or who could go on charging because it is open to everyone.

**Cost.** A script that passes an empty flag for the default, or removes a user twice, now fails.

**Tests.** `TestAFlagThatWouldBeMisreadIsRefused`, `TestAListMayHaveSpacesAfterItsCommas` and `TestAUserWhoWouldStayInAProjectIsNotCalledRemoved`.
