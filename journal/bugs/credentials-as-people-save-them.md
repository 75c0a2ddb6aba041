# A token that was cut short ended a client, and a marked `ca.pem` was refused

**Found by** independent testers (models).

**Cause.** A Go client that reread its token file took any one word for a token. The PEM library does not pass over a byte-order mark.

**Fix.** A client does not exchange a whole token for one that lacks a part of its signature. Certificates, keys, tokens and a meter's password are read without the mark.

**Cost.** None.

**Test.** `TestATokenFileThatIsCutShortIsIgnored`, whose `ca.pem` has the mark.
