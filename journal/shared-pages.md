# Shared pages

## Reaching them in random runs

No page was shared in 32 seeds. A crowd of clients that mostly append and read the newest page was not enough: three of five such seeds
still shared none, since a page takes seconds of steady traffic to become popular. So some seeds now treat every page as popular. That gave
only 281 shared pages in 400 seeds. The last obstacle was that a page had to fit in a chunk, which the seeds shrink to as little as 32 bytes.
