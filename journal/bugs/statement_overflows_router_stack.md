# One statement overflowed the router's stack

**Found by** a model that did not write the code, by reading the parser's limits.

**Symptom.** 70 nested groups of 24,000 joins each ended the router with `stack overflow`.

**Cause.** The limit on an expression's tokens forgot those of a closed parenthesis, although the operators after it stand above that subtree.

**Fix.** The count before parsing bounds the tree's depth: a group adds its deepest nested group. Common tables and windows can nest each other
by name, so their depths add up. A deep tree is also charged for its stack.

**Cost.** Statements that passed only because a closed group was forgotten get error 1436.

**Test.** `TestTreeDepthIsBounded` in `syntax`.
