# The limits on 900 nodes

## First question

Four cases miss their targets on network H while its machines mostly wait, and none has been traced there: players with their own connections, an overload, the seconds after a stall, and
the onset of an outage or an epoch. On 32 cores all roles compete for the same cores, so a wait for another machine cannot be told from a lack of cores. Where does the time go in each case?
