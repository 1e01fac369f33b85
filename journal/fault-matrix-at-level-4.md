# The fault matrix at feature level 4

Both commands of [Faults](../docs/internals/faults.md) ran once on a 32-core machine that other tests were using too. The peak load ran at 9bf8e9fe on five
cores. The lossy network ran at dff2c1bf, in four shards on eight cores. Every case passed. Latencies are omitted, because they show the lack of processors.

| fault | peak: applied | peak: commit gap (ms) | lossy: applied | lossy: commit gap (ms) |
| --- | ---: | ---: | ---: | ---: |
| none | 8000/8000 | 60 | 400/400 | 201 |
| byzantine:manager:0:block-base-fetch | 8000/8000 | 101 | 400/400 | 203 |
| byzantine:manager:1:block-base-fetch | 8000/8000 | 60 | 400/400 | 158 |
| byzantine:manager:2:block-base-fetch | 8000/8000 | 89 | 400/400 | 466 |
| byzantine:manager:3:block-base-fetch | 8000/8000 | 127 | 400/400 | 114 |
| byzantine:leader:block-base-fetch | 8000/8000 | 118 | 400/400 | 289 |
| byzantine:manager:0:censor | 8000/8000 | 219 | 400/400 | 174 |
| byzantine:manager:1:censor | 8000/8000 | 182 | 400/400 | 157 |
| byzantine:manager:2:censor | 8000/8000 | 50 | 400/400 | 237 |
| byzantine:manager:3:censor | 8000/8000 | 56 | 400/400 | 169 |
| byzantine:leader:censor | 8000/8000 | 141 | 400/400 | 165 |
| byzantine:manager:0:censor-large | 8000/8000 | 70 | 400/400 | 131 |
| byzantine:manager:1:censor-large | 8000/8000 | 51 | 400/400 | 209 |
| byzantine:manager:2:censor-large | 8000/8000 | 49 | 400/400 | 144 |
| byzantine:manager:3:censor-large | 8000/8000 | 46 | 400/400 | 175 |
| byzantine:leader:censor-large | 8000/8000 | 66 | 400/400 | 158 |
| byzantine:manager:0:displacement-flood | 8000/8000 | 102 | 400/400 | 152 |
| byzantine:manager:1:displacement-flood | 8000/8000 | 73 | 400/400 | 187 |
| byzantine:manager:2:displacement-flood | 8000/8000 | 81 | 400/400 | 213 |
| byzantine:manager:3:displacement-flood | 8000/8000 | 77 | 400/400 | 133 |
| byzantine:manager:0:drop-status | 8000/8000 | 68 | 400/400 | 102 |
| byzantine:manager:1:drop-status | 8000/8000 | 52 | 400/400 | 151 |
| byzantine:manager:2:drop-status | 8000/8000 | 62 | 400/400 | 143 |
| byzantine:manager:3:drop-status | 8000/8000 | 48 | 400/400 | 140 |
| byzantine:leader:drop-status | 8000/8000 | 102 | 400/400 | 185 |
| byzantine:manager:0:equivocate | 8000/8000 | 69 | 400/400 | 146 |
| byzantine:manager:1:equivocate | 8000/8000 | 43 | 400/400 | 166 |
| byzantine:manager:2:equivocate | 8000/8000 | 69 | 400/400 | 129 |
| byzantine:manager:3:equivocate | 8000/8000 | 73 | 400/400 | 140 |
| byzantine:leader:equivocate | 8000/8000 | 93 | 400/400 | 135 |
| byzantine:manager:0:extend-chain | 8000/8000 | 45 | 400/400 | 120 |
| byzantine:manager:1:extend-chain | 8000/8000 | 47 | 400/400 | 137 |
| byzantine:manager:2:extend-chain | 8000/8000 | 58 | 400/400 | 275 |
| byzantine:manager:3:extend-chain | 8000/8000 | 157 | 400/400 | 163 |
| byzantine:manager:0:fill-peer-budgets | 8000/8000 | 60 | 400/400 | 186 |
| byzantine:manager:1:fill-peer-budgets | 8000/8000 | 58 | 400/400 | 195 |
| byzantine:manager:2:fill-peer-budgets | 8000/8000 | 72 | 400/400 | 145 |
| byzantine:manager:3:fill-peer-budgets | 8000/8000 | 54 | 400/400 | 159 |
| byzantine:manager:0:fill-sync-queue | 8000/8000 | 217 | 400/400 | 221 |
| byzantine:manager:1:fill-sync-queue | 8000/8000 | 139 | 400/400 | 197 |
| byzantine:manager:2:fill-sync-queue | 8000/8000 | 573 | 400/400 | 158 |
| byzantine:manager:3:fill-sync-queue | 8000/8000 | 207 | 400/400 | 166 |
| byzantine:manager:0:flood-all | 8000/8000 | 539 | 400/400 | 296 |
| byzantine:manager:1:flood-all | 8000/8000 | 493 | 400/400 | 315 |
| byzantine:manager:2:flood-all | 8000/8000 | 269 | 400/400 | 210 |
| byzantine:manager:3:flood-all | 8000/8000 | 243 | 400/400 | 231 |
| byzantine:manager:0:forge-commands | 8000/8000 | 65 | 400/400 | 190 |
| byzantine:manager:1:forge-commands | 8000/8000 | 70 | 400/400 | 124 |
| byzantine:manager:2:forge-commands | 8000/8000 | 52 | 400/400 | 150 |
| byzantine:manager:3:forge-commands | 8000/8000 | 67 | 400/400 | 113 |
| byzantine:leader:forge-commands | 8000/8000 | 67 | 400/400 | 133 |
| byzantine:manager:0:forge-orders | 8000/8000 | 52 | 400/400 | 121 |
| byzantine:manager:1:forge-orders | 8000/8000 | 47 | 400/400 | 131 |
| byzantine:manager:2:forge-orders | 8000/8000 | 74 | 400/400 | 197 |
| byzantine:manager:3:forge-orders | 8000/8000 | 57 | 400/400 | 134 |
| byzantine:manager:0:forge-receipts | 8000/8000 | 53 | 400/400 | 148 |
| byzantine:manager:1:forge-receipts | 8000/8000 | 45 | 400/400 | 151 |
| byzantine:manager:2:forge-receipts | 8000/8000 | 61 | 400/400 | 137 |
| byzantine:manager:3:forge-receipts | 8000/8000 | 48 | 400/400 | 96 |
| byzantine:manager:0:forge-serving | 8000/8000 | 75 | 400/400 | 141 |
| byzantine:manager:1:forge-serving | 8000/8000 | 70 | 400/400 | 140 |
| byzantine:manager:2:forge-serving | 8000/8000 | 82 | 400/400 | 108 |
| byzantine:manager:3:forge-serving | 8000/8000 | 64 | 400/400 | 89 |
| byzantine:manager:0:forge-status | 8000/8000 | 64 | 400/400 | 147 |
| byzantine:manager:1:forge-status | 8000/8000 | 46 | 400/400 | 161 |
| byzantine:manager:2:forge-status | 8000/8000 | 63 | 400/400 | 127 |
| byzantine:manager:3:forge-status | 8000/8000 | 85 | 400/400 | 118 |
| byzantine:manager:0:frame-peers | 8000/8000 | 217 | 400/400 | 124 |
| byzantine:manager:1:frame-peers | 8000/8000 | 158 | 400/400 | 133 |
| byzantine:manager:2:frame-peers | 8000/8000 | 264 | 400/400 | 133 |
| byzantine:manager:3:frame-peers | 8000/8000 | 86 | 400/400 | 101 |
| byzantine:leader:frame-peers | 8000/8000 | 352 | 400/400 | 111 |
| byzantine:manager:0:replay-orders | 8000/8000 | 125 | 400/400 | 109 |
| byzantine:manager:1:replay-orders | 8000/8000 | 73 | 400/400 | 112 |
| byzantine:manager:2:replay-orders | 8000/8000 | 70 | 400/400 | 84 |
| byzantine:manager:3:replay-orders | 8000/8000 | 76 | 400/400 | 129 |
| byzantine:manager:0:serialize-fetch | 8000/8000 | 160 | 400/400 | 116 |
| byzantine:manager:1:serialize-fetch | 8000/8000 | 51 | 400/400 | 271 |
| byzantine:manager:2:serialize-fetch | 8000/8000 | 139 | 400/400 | 95 |
| byzantine:manager:3:serialize-fetch | 8000/8000 | 140 | 400/400 | 219 |
| byzantine:leader:serialize-fetch | 8000/8000 | 115 | 400/400 | 124 |
| byzantine:manager:0:silent | 8000/8000 | 218 | 400/400 | 181 |
| byzantine:manager:1:silent | 8000/8000 | 63 | 400/400 | 148 |
| byzantine:manager:2:silent | 8000/8000 | 85 | 400/400 | 210 |
| byzantine:manager:3:silent | 8000/8000 | 60 | 400/400 | 106 |
| byzantine:manager:0:skew-clock | 8000/8000 | 80 | 400/400 | 103 |
| byzantine:manager:1:skew-clock | 8000/8000 | 75 | 400/400 | 130 |
| byzantine:manager:2:skew-clock | 8000/8000 | 52 | 400/400 | 110 |
| byzantine:manager:3:skew-clock | 8000/8000 | 51 | 400/400 | 131 |
| byzantine:manager:0:slow | 8000/8000 | 76 | 400/400 | 163 |
| byzantine:manager:1:slow | 8000/8000 | 51 | 400/400 | 165 |
| byzantine:manager:2:slow | 8000/8000 | 47 | 400/400 | 142 |
| byzantine:manager:3:slow | 8000/8000 | 67 | 400/400 | 170 |
| byzantine:leader:slow | 8000/8000 | 67 | 400/400 | 128 |
| byzantine:manager:0:slow-serving | 8000/8000 | 48 | 400/400 | 105 |
| byzantine:manager:1:slow-serving | 8000/8000 | 65 | 400/400 | 195 |
| byzantine:manager:2:slow-serving | 8000/8000 | 54 | 400/400 | 106 |
| byzantine:manager:3:slow-serving | 8000/8000 | 44 | 400/400 | 108 |
| byzantine:manager:0:slow-unsuspected | 8000/8000 | 47 | 400/400 | 131 |
| byzantine:manager:1:slow-unsuspected | 8000/8000 | 42 | 400/400 | 116 |
| byzantine:manager:2:slow-unsuspected | 8000/8000 | 46 | 400/400 | 116 |
| byzantine:manager:3:slow-unsuspected | 8000/8000 | 43 | 400/400 | 246 |
| byzantine:leader:slow-unsuspected | 8000/8000 | 43 | 400/400 | 117 |
| byzantine:manager:0:stale-read | 8000/8000 | 60 | 400/400 | 110 |
| byzantine:manager:1:stale-read | 8000/8000 | 68 | 400/400 | 105 |
| byzantine:manager:2:stale-read | 8000/8000 | 49 | 400/400 | 119 |
| byzantine:manager:3:stale-read | 8000/8000 | 64 | 400/400 | 113 |
| byzantine:manager:0:sync-request-flood | 8000/8000 | 65 | 400/400 | 125 |
| byzantine:manager:1:sync-request-flood | 8000/8000 | 104 | 400/400 | 111 |
| byzantine:manager:2:sync-request-flood | 8000/8000 | 75 | 400/400 | 181 |
| byzantine:manager:3:sync-request-flood | 8000/8000 | 215 | 400/400 | 96 |
| byzantine:manager:0:view-change-flood | 8000/8000 | 379 | 400/400 | 112 |
| byzantine:manager:1:view-change-flood | 8000/8000 | 78 | 400/400 | 144 |
| byzantine:manager:2:view-change-flood | 8000/8000 | 90 | 400/400 | 125 |
| byzantine:manager:3:view-change-flood | 8000/8000 | 78 | 400/400 | 470 |
| byzantine:manager:0:withhold-block | 8000/8000 | 245 | 400/400 | 115 |
| byzantine:manager:1:withhold-block | 8000/8000 | 47 | 400/400 | 117 |
| byzantine:manager:2:withhold-block | 8000/8000 | 58 | 400/400 | 126 |
| byzantine:manager:3:withhold-block | 8000/8000 | 240 | 400/400 | 129 |
| byzantine:leader:withhold-block | 8000/8000 | 100 | 400/400 | 114 |
| kill:manager:0 | 8000/8000 | 246 | 400/400 | 110 |
| kill:manager:1 | 8000/8000 | 93 | 400/400 | 201 |
| kill:manager:2 | 8000/8000 | 116 | 400/400 | 124 |
| kill:manager:3 | 8000/8000 | 143 | 400/400 | 125 |
| pause:manager:0 | 8000/8000 | 137 | 400/400 | 107 |
| pause:manager:1 | 8000/8000 | 78 | 400/400 | 207 |
| pause:manager:2 | 8000/8000 | 43 | 400/400 | 265 |
| pause:manager:3 | 8000/8000 | 76 | 400/400 | 92 |
| partition:manager:0 | 8000/8000 | 268 | 400/400 | 180 |
| partition:manager:1 | 8000/8000 | 214 | 400/400 | 187 |
| partition:manager:2 | 8000/8000 | 73 | 400/400 | 114 |
| partition:manager:3 | 8000/8000 | 84 | 400/400 | 155 |
| wipe:manager:0 | 8000/8000 | 191 | 400/400 | 112 |
| wipe:manager:1 | 8000/8000 | 104 | 400/400 | 159 |
| wipe:manager:2 | 8000/8000 | 97 | 400/400 | 150 |
| wipe:manager:3 | 8000/8000 | 92 | 400/400 | 122 |
| rollback:manager:0 | 8000/8000 | 110 | 400/400 | 106 |
| rollback:manager:1 | 8000/8000 | 55 | 400/400 | 125 |
| rollback:manager:2 | 8000/8000 | 122 | 400/400 | 142 |
| rollback:manager:3 | 8000/8000 | 86 | 400/400 | 110 |
| replace-manager:manager:0 | 8000/8000 | 1788 | 400/400 | 265 |
| replace-manager:manager:1 | 8000/8000 | 946 | 400/400 | 387 |
| replace-manager:manager:2 | 8000/8000 | 1212 | 400/400 | 259 |
| replace-manager:manager:3 | 8000/8000 | 783 | 400/400 | 166 |
| kill:region:north | 7594/8000 | 235 | 383/400 | 152 |
| kill:region:east | 6937/8000 | 357 | 343/400 | 143 |
| kill:region:south | 7367/8000 | 160 | 358/400 | 137 |
| kill:region:west | 7469/8000 | 197 | 385/400 | 137 |
| pause:region:north | 8000/8000 | 104 | 400/400 | 112 |
| pause:region:east | 8000/8000 | 205 | 400/400 | 172 |
| pause:region:south | 8000/8000 | 186 | 400/400 | 462 |
| pause:region:west | 8000/8000 | 147 | 400/400 | 119 |
| partition:region:north | 8000/8000 | 268 | 400/400 | 269 |
| partition:region:east | 7958/8000 | 541 | 400/400 | 124 |
| partition:region:south | 8000/8000 | 310 | 400/400 | 285 |
| partition:region:west | 7998/8000 | 198 | 400/400 | 149 |
| crash-tasks:region:north | 8000/8000 | 151 | 400/400 | 107 |
| crash-tasks:region:east | 8000/8000 | 80 | 400/400 | 137 |
| crash-tasks:region:south | 8000/8000 | 109 | 400/400 | 132 |
| crash-tasks:region:west | 8000/8000 | 79 | 400/400 | 110 |

## The second run at peak load

At ac591aa1, all 160 cases ran once more and passed, in four shards of five cores each, beside other tests. No task moved without cause. The commit gap of a replacement was
0.8 to 1.8 s. Eight other cases had gaps above 0.6 s, up to 1,108 ms for `rollback:manager:2`. The first run had none; the cause was not investigated.
