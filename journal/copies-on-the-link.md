# Copies on the link
