# Job files were misread in silence

An independent tester (a model) submitted `../jobs/a.yaml` from a directory that was a symbolic link, and the job ran in another directory of the same name. A variable named `NULL` was dropped, and in a JSON file the characters U+0085 and U+2028 changed the text around them.

Paths were cleaned as text, which is wrong where `..` follows a link. The YAML library skips a key that reads as null, makes such a value empty, and takes those characters for line breaks, in JSON too.

A job's directory is now the one that the kernel finds. It keeps its name as written where that is right, since the nodes may know no other. Null keys are text. The three characters are escaped in JSON, and refused in YAML, as is a variable or label whose value is a bare `null` or `~`. Such files were accepted before, and must now quote the value.

`TestAJobsDirectoryIsTheOneThatTheKernelWouldFind` and `TestAJobFilesVariablesArriveAsWrittenOrAreRefused` show it.
