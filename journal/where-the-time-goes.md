# Where the time goes at full size
