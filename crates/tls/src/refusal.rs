//! Says in plain words why a handshake failed, for the failures that a person can mend.

use std::io;

use rustls::{AlertDescription, CertificateError, Error, InvalidMessage};

/// `None` if `error` is not about TLS, or has no usual cause.
pub fn explain_refusal(error: &anyhow::Error) -> Option<&'static str> {
    let cause = error.chain().find_map(|cause| cause.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref());
    Some(match cause? {
        Error::AlertReceived(AlertDescription::CertificateExpired) => "your certificate has expired",
        Error::AlertReceived(AlertDescription::CertificateRevoked) => "your certificate has been revoked",
        Error::AlertReceived(AlertDescription::UnknownCA) => {
            "your certificate is of another ring, or of a replaced authority"
        }
        Error::AlertReceived(AlertDescription::NoApplicationProtocol) => "that is not a client port",
        Error::InvalidCertificate(CertificateError::UnknownIssuer) => {
            "it is of another ring than yours, or the ring's authority has been replaced"
        }
        Error::InvalidCertificate(CertificateError::NotValidForNameContext { .. }) => {
            "its certificate is not for that address; give the one that `torc status` lists for it"
        }
        Error::InvalidMessage(InvalidMessage::InvalidContentType) => {
            "it speaks plain text; leave out --cacert, --cert and --key, and their variables"
        }
        _ => return None,
    })
}

pub fn is_of_unknown_authority(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(Error::InvalidCertificate(CertificateError::UnknownIssuer)))
}

pub(crate) fn is_wrong_name(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(Error::InvalidCertificate(CertificateError::NotValidForNameContext { .. })))
}
