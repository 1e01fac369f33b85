# The fault matrix at feature level 5

Both commands of [Faults](../docs/internals/faults.md) ran once, in four shards, on a 32-core machine that other tests were using too. The peak load ran at 40f63cbc with seed 60110, on six
cores for each shard. The lossy network ran at a2da19e3 with seed 60111, on two. Between those commits, only the backoff of a worker's first connection changed in the product. Every case passed.

Two other checks followed the last fixes. `scripts/simulate` ran 80,000 new seeds from 7,000,000 at c447bd81, and 40,000 from 7,100,000 at 58322099, without a failure. The
[check of the promises](final-check-of-the-promises.md) was repeated at 16228def with seed 200854, and all 26 verdicts held.

| fault | peak: applied | peak: commit gap (ms) | lossy: applied | lossy: commit gap (ms) |
| --- | ---: | ---: | ---: | ---: |
| none | 8000/8000 | 48 | 400/400 | 122 |
| byzantine:manager:0:block-base-fetch | 8000/8000 | 147 | 400/400 | 111 |
| byzantine:manager:1:block-base-fetch | 8000/8000 | 82 | 400/400 | 110 |
| byzantine:manager:2:block-base-fetch | 8000/8000 | 134 | 400/400 | 352 |
| byzantine:manager:3:block-base-fetch | 8000/8000 | 73 | 400/400 | 116 |
| byzantine:leader:block-base-fetch | 8000/8000 | 156 | 400/400 | 250 |
| byzantine:manager:0:censor | 8000/8000 | 72 | 400/400 | 111 |
| byzantine:manager:1:censor | 8000/8000 | 86 | 400/400 | 119 |
| byzantine:manager:2:censor | 8000/8000 | 53 | 400/400 | 111 |
| byzantine:manager:3:censor | 8000/8000 | 49 | 400/400 | 173 |
| byzantine:leader:censor | 8000/8000 | 89 | 400/400 | 116 |
| byzantine:manager:0:censor-large | 8000/8000 | 40 | 400/400 | 161 |
| byzantine:manager:1:censor-large | 8000/8000 | 65 | 400/400 | 104 |
| byzantine:manager:2:censor-large | 8000/8000 | 40 | 400/400 | 105 |
| byzantine:manager:3:censor-large | 8000/8000 | 38 | 400/400 | 120 |
| byzantine:leader:censor-large | 8000/8000 | 50 | 400/400 | 123 |
| byzantine:manager:0:displacement-flood | 8000/8000 | 70 | 400/400 | 132 |
| byzantine:manager:1:displacement-flood | 8000/8000 | 56 | 400/400 | 397 |
| byzantine:manager:2:displacement-flood | 8000/8000 | 72 | 400/400 | 135 |
| byzantine:manager:3:displacement-flood | 8000/8000 | 57 | 400/400 | 117 |
| byzantine:manager:0:drop-status | 8000/8000 | 65 | 400/400 | 174 |
| byzantine:manager:1:drop-status | 8000/8000 | 98 | 400/400 | 133 |
| byzantine:manager:2:drop-status | 8000/8000 | 96 | 400/400 | 131 |
| byzantine:manager:3:drop-status | 8000/8000 | 50 | 400/400 | 217 |
| byzantine:leader:drop-status | 8000/8000 | 72 | 400/400 | 116 |
| byzantine:manager:0:equivocate | 8000/8000 | 47 | 400/400 | 113 |
| byzantine:manager:1:equivocate | 8000/8000 | 59 | 400/400 | 130 |
| byzantine:manager:2:equivocate | 8000/8000 | 75 | 400/400 | 126 |
| byzantine:manager:3:equivocate | 8000/8000 | 136 | 400/400 | 104 |
| byzantine:leader:equivocate | 8000/8000 | 103 | 400/400 | 117 |
| byzantine:manager:0:extend-chain | 8000/8000 | 94 | 400/400 | 258 |
| byzantine:manager:1:extend-chain | 8000/8000 | 520 | 400/400 | 119 |
| byzantine:manager:2:extend-chain | 8000/8000 | 525 | 400/400 | 415 |
| byzantine:manager:3:extend-chain | 8000/8000 | 131 | 400/400 | 104 |
| byzantine:manager:0:fill-peer-budgets | 8000/8000 | 99 | 400/400 | 657 |
| byzantine:manager:1:fill-peer-budgets | 8000/8000 | 381 | 400/400 | 926 |
| byzantine:manager:2:fill-peer-budgets | 8000/8000 | 166 | 400/400 | 175 |
| byzantine:manager:3:fill-peer-budgets | 8000/8000 | 127 | 400/400 | 115 |
| byzantine:manager:0:fill-sync-queue | 8000/8000 | 176 | 400/400 | 273 |
| byzantine:manager:1:fill-sync-queue | 8000/8000 | 205 | 400/400 | 223 |
| byzantine:manager:2:fill-sync-queue | 8000/8000 | 259 | 400/400 | 136 |
| byzantine:manager:3:fill-sync-queue | 8000/8000 | 212 | 400/400 | 181 |
| byzantine:manager:0:flood-all | 8000/8000 | 138 | 400/400 | 197 |
| byzantine:manager:1:flood-all | 8000/8000 | 343 | 400/400 | 280 |
| byzantine:manager:2:flood-all | 8000/8000 | 200 | 400/400 | 259 |
| byzantine:manager:3:flood-all | 8000/8000 | 408 | 400/400 | 215 |
| byzantine:manager:0:forge-commands | 8000/8000 | 84 | 400/400 | 209 |
| byzantine:manager:1:forge-commands | 8000/8000 | 207 | 400/400 | 277 |
| byzantine:manager:2:forge-commands | 8000/8000 | 196 | 400/400 | 117 |
| byzantine:manager:3:forge-commands | 8000/8000 | 187 | 400/400 | 94 |
| byzantine:leader:forge-commands | 8000/8000 | 48 | 400/400 | 103 |
| byzantine:manager:0:forge-orders | 8000/8000 | 251 | 400/400 | 98 |
| byzantine:manager:1:forge-orders | 8000/8000 | 174 | 400/400 | 91 |
| byzantine:manager:2:forge-orders | 8000/8000 | 119 | 400/400 | 110 |
| byzantine:manager:3:forge-orders | 8000/8000 | 169 | 400/400 | 96 |
| byzantine:manager:0:forge-receipts | 8000/8000 | 281 | 400/400 | 117 |
| byzantine:manager:1:forge-receipts | 8000/8000 | 146 | 400/400 | 175 |
| byzantine:manager:2:forge-receipts | 8000/8000 | 184 | 400/400 | 92 |
| byzantine:manager:3:forge-receipts | 8000/8000 | 108 | 400/400 | 344 |
| byzantine:manager:0:forge-restarts | 8000/8000 | 105 | 400/400 | 366 |
| byzantine:manager:1:forge-restarts | 8000/8000 | 172 | 400/400 | 149 |
| byzantine:manager:2:forge-restarts | 8000/8000 | 244 | 400/400 | 130 |
| byzantine:manager:3:forge-restarts | 8000/8000 | 229 | 400/400 | 104 |
| byzantine:manager:0:forge-serving | 8000/8000 | 270 | 400/400 | 110 |
| byzantine:manager:1:forge-serving | 8000/8000 | 232 | 400/400 | 110 |
| byzantine:manager:2:forge-serving | 8000/8000 | 195 | 400/400 | 111 |
| byzantine:manager:3:forge-serving | 8000/8000 | 150 | 400/400 | 114 |
| byzantine:manager:0:forge-status | 8000/8000 | 173 | 400/400 | 185 |
| byzantine:manager:1:forge-status | 8000/8000 | 125 | 400/400 | 105 |
| byzantine:manager:2:forge-status | 8000/8000 | 191 | 400/400 | 106 |
| byzantine:manager:3:forge-status | 8000/8000 | 166 | 400/400 | 112 |
| byzantine:manager:0:frame-peers | 8000/8000 | 267 | 400/400 | 107 |
| byzantine:manager:1:frame-peers | 8000/8000 | 79 | 400/400 | 113 |
| byzantine:manager:2:frame-peers | 8000/8000 | 163 | 400/400 | 86 |
| byzantine:manager:3:frame-peers | 8000/8000 | 69 | 400/400 | 92 |
| byzantine:leader:frame-peers | 8000/8000 | 330 | 400/400 | 103 |
| byzantine:manager:0:replay-orders | 8000/8000 | 162 | 400/400 | 98 |
| byzantine:manager:1:replay-orders | 8000/8000 | 51 | 400/400 | 119 |
| byzantine:manager:2:replay-orders | 8000/8000 | 207 | 400/400 | 94 |
| byzantine:manager:3:replay-orders | 8000/8000 | 204 | 400/400 | 109 |
| byzantine:manager:0:serialize-fetch | 8000/8000 | 363 | 400/400 | 96 |
| byzantine:manager:1:serialize-fetch | 8000/8000 | 127 | 400/400 | 226 |
| byzantine:manager:2:serialize-fetch | 8000/8000 | 102 | 400/400 | 235 |
| byzantine:manager:3:serialize-fetch | 8000/8000 | 168 | 400/400 | 131 |
| byzantine:leader:serialize-fetch | 8000/8000 | 140 | 400/400 | 297 |
| byzantine:manager:0:silent | 8000/8000 | 45 | 400/400 | 203 |
| byzantine:manager:1:silent | 8000/8000 | 53 | 400/400 | 307 |
| byzantine:manager:2:silent | 8000/8000 | 125 | 400/400 | 105 |
| byzantine:manager:3:silent | 8000/8000 | 52 | 400/400 | 358 |
| byzantine:manager:0:skew-clock | 8000/8000 | 52 | 400/400 | 399 |
| byzantine:manager:1:skew-clock | 8000/8000 | 61 | 400/400 | 96 |
| byzantine:manager:2:skew-clock | 8000/8000 | 66 | 400/400 | 117 |
| byzantine:manager:3:skew-clock | 8000/8000 | 42 | 400/400 | 98 |
| byzantine:manager:0:slow | 8000/8000 | 59 | 400/400 | 103 |
| byzantine:manager:1:slow | 8000/8000 | 62 | 400/400 | 100 |
| byzantine:manager:2:slow | 8000/8000 | 66 | 400/400 | 111 |
| byzantine:manager:3:slow | 8000/8000 | 177 | 400/400 | 99 |
| byzantine:leader:slow | 8000/8000 | 63 | 400/400 | 119 |
| byzantine:manager:0:slow-serving | 8000/8000 | 164 | 400/400 | 90 |
| byzantine:manager:1:slow-serving | 8000/8000 | 159 | 400/400 | 91 |
| byzantine:manager:2:slow-serving | 8000/8000 | 89 | 400/400 | 214 |
| byzantine:manager:3:slow-serving | 8000/8000 | 50 | 400/400 | 128 |
| byzantine:manager:0:slow-unsuspected | 8000/8000 | 78 | 400/400 | 271 |
| byzantine:manager:1:slow-unsuspected | 8000/8000 | 187 | 400/400 | 105 |
| byzantine:manager:2:slow-unsuspected | 8000/8000 | 80 | 400/400 | 108 |
| byzantine:manager:3:slow-unsuspected | 8000/8000 | 146 | 400/400 | 105 |
| byzantine:leader:slow-unsuspected | 8000/8000 | 221 | 400/400 | 304 |
| byzantine:manager:0:stale-read | 8000/8000 | 81 | 400/400 | 335 |
| byzantine:manager:1:stale-read | 8000/8000 | 90 | 400/400 | 119 |
| byzantine:manager:2:stale-read | 8000/8000 | 77 | 400/400 | 117 |
| byzantine:manager:3:stale-read | 8000/8000 | 91 | 400/400 | 96 |
| byzantine:manager:0:sync-request-flood | 8000/8000 | 144 | 400/400 | 114 |
| byzantine:manager:1:sync-request-flood | 8000/8000 | 70 | 400/400 | 104 |
| byzantine:manager:2:sync-request-flood | 8000/8000 | 67 | 400/400 | 97 |
| byzantine:manager:3:sync-request-flood | 8000/8000 | 116 | 400/400 | 118 |
| byzantine:manager:0:view-change-flood | 8000/8000 | 103 | 400/400 | 105 |
| byzantine:manager:1:view-change-flood | 8000/8000 | 100 | 400/400 | 102 |
| byzantine:manager:2:view-change-flood | 8000/8000 | 89 | 400/400 | 105 |
| byzantine:manager:3:view-change-flood | 8000/8000 | 116 | 400/400 | 114 |
| byzantine:manager:0:withhold-block | 8000/8000 | 596 | 400/400 | 129 |
| byzantine:manager:1:withhold-block | 8000/8000 | 102 | 400/400 | 102 |
| byzantine:manager:2:withhold-block | 8000/8000 | 97 | 400/400 | 145 |
| byzantine:manager:3:withhold-block | 8000/8000 | 119 | 400/400 | 111 |
| byzantine:leader:withhold-block | 8000/8000 | 68 | 400/400 | 107 |
| kill:manager:0 | 8000/8000 | 423 | 400/400 | 102 |
| kill:manager:1 | 8000/8000 | 223 | 400/400 | 98 |
| kill:manager:2 | 8000/8000 | 409 | 400/400 | 269 |
| kill:manager:3 | 8000/8000 | 73 | 400/400 | 91 |
| pause:manager:0 | 8000/8000 | 284 | 400/400 | 104 |
| pause:manager:1 | 8000/8000 | 79 | 400/400 | 229 |
| pause:manager:2 | 8000/8000 | 624 | 400/400 | 98 |
| pause:manager:3 | 8000/8000 | 768 | 400/400 | 106 |
| partition:manager:0 | 8000/8000 | 87 | 400/400 | 106 |
| partition:manager:1 | 8000/8000 | 89 | 400/400 | 306 |
| partition:manager:2 | 8000/8000 | 818 | 400/400 | 292 |
| partition:manager:3 | 8000/8000 | 102 | 400/400 | 116 |
| wipe:manager:0 | 8000/8000 | 315 | 400/400 | 98 |
| wipe:manager:1 | 8000/8000 | 172 | 400/400 | 117 |
| wipe:manager:2 | 8000/8000 | 404 | 400/400 | 119 |
| wipe:manager:3 | 8000/8000 | 127 | 400/400 | 125 |
| rollback:manager:0 | 8000/8000 | 311 | 400/400 | 94 |
| rollback:manager:1 | 8000/8000 | 73 | 400/400 | 302 |
| rollback:manager:2 | 8000/8000 | 302 | 400/400 | 99 |
| rollback:manager:3 | 8000/8000 | 126 | 400/400 | 127 |
| replace-manager:manager:0 | 8000/8000 | 1574 | 400/400 | 223 |
| replace-manager:manager:1 | 8000/8000 | 1368 | 400/400 | 327 |
| replace-manager:manager:2 | 8000/8000 | 1072 | 400/400 | 292 |
| replace-manager:manager:3 | 8000/8000 | 1792 | 400/400 | 239 |
| kill:region:north | 7482/8000 | 317 | 357/400 | 156 |
| kill:region:east | 7572/8000 | 483 | 380/400 | 118 |
| kill:region:south | 6934/8000 | 227 | 378/400 | 106 |
| kill:region:west | 7318/8000 | 167 | 341/400 | 164 |
| pause:region:north | 8000/8000 | 965 | 400/400 | 93 |
| pause:region:east | 8000/8000 | 302 | 400/400 | 245 |
| pause:region:south | 8000/8000 | 177 | 400/400 | 124 |
| pause:region:west | 8000/8000 | 284 | 400/400 | 100 |
| partition:region:north | 7999/8000 | 553 | 400/400 | 216 |
| partition:region:east | 7995/8000 | 366 | 400/400 | 138 |
| partition:region:south | 7986/8000 | 145 | 400/400 | 269 |
| partition:region:west | 7997/8000 | 76 | 400/400 | 263 |
| crash-tasks:region:north | 8000/8000 | 201 | 400/400 | 101 |
| crash-tasks:region:east | 8000/8000 | 96 | 400/400 | 100 |
| crash-tasks:region:south | 8000/8000 | 78 | 400/400 | 94 |
| crash-tasks:region:west | 8000/8000 | 77 | 400/400 | 111 |
