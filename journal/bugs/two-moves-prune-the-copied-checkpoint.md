# Two moves in a row pruned the only checkpoint that had copies

A move no longer waits for the copies of the workers that stay; they are made after the restore. But its checkpoint counted
among the two that are kept. If a second move came before those copies were made, as with notices a moment apart, both kept
checkpoints had one copy of most parts, and the loss of any worker meant a replay from time zero. No result was at risk.

It was found by reading. A move now skips the copies only if every part of the checkpoint before it has a second.
