# Overloaded runs, with each packet traced

These ran on two or three cores of a shared machine. A scratch build logged each frame's fate at the relays, the mixers and the stores.
To stand in for a busy host, a script stopped and continued every node and the lab's worker at random. So all such runs are invalid, and only `kept`, `absent` and `content` were read.
