//! The kinds of fault that the simulator injects.

/// Something that happens to a site at a random time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray)]
pub enum Fault {
    ServerCrash,
    /// The next server to reach a random phase dies in it.
    PhaseDeath,
    ServerPause,
    /// The server is cut off with a few devices while a spare starts, and comes back later.
    Zombie,
    RivalSpares,
    ServerDiskFailure,
    ServerFileDamage,
    /// The server restarts on an earlier copy of its disk.
    OldServerDisk,
    Backup,
    /// The server dies, and servers start to use the last backup as their seed directory, or stop doing so.
    SeedDirectory,
    ClockJump,
    Partition,
    OneWayPartition,
    ConnectionLoss,
    /// The server and all devices lose power together.
    PowerCut,
    DeviceCrash,
    DevicePause,
    DeviceFsyncFailure,
    DeviceDiskFull,
    /// Other apps take free space of some devices for good.
    SpaceShrinkage,
    BitFlip,
    OutboxBitFlip,
    /// One bit, sector or file of a store is damaged after a power loss. No write may be lost.
    StoreFileDamage,
    StoreTruncation,
    StoreWipe,
    StoreRollback,
    StoreClone,
    DeviceRevocation,
    ServerRevocation,
    Import,
    Drill,
    /// The reads of some devices' disks fail for a while, and no byte is damaged. Nothing may be lost.
    DeviceReadFailure,
}
