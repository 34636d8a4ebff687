# Windows
