# Deadlines, and serving the newest first

**Problem.** An open loop at five times saturation for 15 s, on 0.5.0: 97% of saturation's jobs ended, and none within a second of when it was due. The queue only grew.
