# Real machines, with cells

## The questions, each written before its machines were started

Cells, the bound on waiting jobs and the joiners' queue have met only one host and a model. There a fork, a packet and a table's bytes do not share one slow core with the tasks.

**32 machines,** which also rehearse the timetable:

1. Do real tables still hurt, and does a deploy?
2. Do the history checker's rules hold through a lost zone when no core is shared?
3. Is a confirmed result safe when every machine loses its power, and so its unsynced writes?

**800 machines,** if the timetable plays. Where does the day's time go at full size, beside the least that this hardware could need? The keeper of cells, the joiners' queue and a batch that takes the whole cluster show only there.

A cluster of more than 500 machines was refused. So that run has 476 and 24 for the load, with the whole day's 40,000 tasks a second.

The day collapsed, and its deploy's backlog spoiled the zone's phase, which was stopped. On the same machines, started afresh: which neighbour does it, the batch or the tables? And what does a lost zone cost?

**476 machines again,** after the mends that the first run led to. Does the day hold now, and does a deploy end? Does saving resume in 5 s, and what is the checker's verdict at this size?
