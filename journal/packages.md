# Packages for Debian, and a release for arm64

Grace nodes are Arm, and a site that installs with Ansible wants a package. The release was one archive, for the machine that built it.

## What a package does to a running site

| question | the usual answer | ours, and why |
|---|---|---|
| start services on installation | yes | No. There is no configuration yet, and `splay-floor` would drop a working node's cards to their lowest limit. |
| restart them on an upgrade | yes | No. Agents go first and controllers last, and the last controller raises the storage format for good. An unattended upgrade must not do that. Ubuntu's needrestart would, so the package opts out of it. |
| stop them on removal | yes | Yes. The agent's unit runs `splay floor` as it stops, which needs the program. |
| delete data on a purge | often | No. The cluster's key and its log cannot be made again. |
| ship the sysctl | yes | No. It is for controllers, and on a node that is tuned for its network it could lower `rmem_max`. |

Replacing the program beneath a daemon is safe, because it starts its guard and its supervisors from `/proc/self/exe`.

The package is made from the archive with `dpkg-deb` alone. debhelper would have written maintainer scripts that we would then switch off, and one script for both would have made the archive need Debian. A commit's hash has no order, so an untagged build's version begins with the commit's time.

## What building for arm64 found

Go may fuse `x*y + z` into one instruction on arm64, which rounds once where amd64 rounds twice. The compiler's listing showed five such lines in what the applier runs. Two are in a user's past use, which decides nothing there. The other three give whole numbers that it does decide by: `Hardware.Cost`, and the first and last bins of a grid's band. They differ only when a product lies within half a unit in the last place of a boundary, and we have no input that shows it. But controllers that differ once differ for ever, so those lines now round explicitly, and a test in `test/layers` reads the listing. The results on amd64 are unchanged.

The estimators and the leveller fuse in some 300 lines. So a simulation replays from its seed only on the same architecture.

## What was run

- `.ci/package` clones from a `file://` URL and builds both packages. It takes the amd64 one through installation, an upgrade under a running job, removal, a purge and a new installation, with stand-ins for systemd's programs.
- Once, apt installed the amd64 package in a bootstrapped Debian 12, and `systemd-analyze verify` passed its units. Three controllers and a simulated node were then set up as the manual says, but started by hand. A job outlived an upgrade by apt and a restart of its agent.
- Under qemu-user 7.2, the arm64 program simulated a site and was a client of that cluster. The tests of the NVML code against the stand-in driver passed there, and so did those of the replicated state, with the released logs.

**No arm64 daemon has run.** That qemu refuses an option of the leases' socket with "protocol not available", and a program under it cannot start itself again. Nor has a running systemd managed the package's units.
