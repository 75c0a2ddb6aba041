# A job file lost words that begin with `!` or `&`

**Found by** an independent tester (a model). `command: ! grep -q nan loss.txt` ran `grep`, so a failing check was done, and `TOKEN: !s3cret` was empty. The same tester found that JSON with a byte order mark, or in UTF-16, was refused if it had an escaped emoji.

**Cause.** YAML takes such a word for a tag or an anchor, and the library drops a tag that it does not know. And a file was tested for being JSON before its mark was taken off.

**Fix.** Every file that splay reads as YAML is refused if it has a tag that YAML does not define, or an anchor on nothing. A file with a mark is turned into plain UTF-8 first.

**Cost.** A configuration file with such a word is now refused too.

**Tests.** `TestAWordThatYAMLWouldDropIsRefused` and `TestJSONWithAByteOrderMarkIsReadAlike`.
