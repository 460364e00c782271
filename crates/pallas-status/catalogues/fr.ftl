# French. Translated from en.ftl by a language model, and not reviewed by a native speaker.

## Headlines

saving = Le travail est enregistré.
    .action = Rien. Si vous avez utilisé le serveur de secours, demandez-en un nouveau au siège.
not_saving = Le travail n’est pas enregistré.
    .action = Vérifiez le routeur, le câble du serveur et les tablettes. Si le serveur est en panne, allumez le serveur de secours.
site_full = Les appareils du site sont pleins.
    .action = Ajoutez du stockage : inscrivez d’autres appareils, ou libérez de l’espace sur ceux que vous avez.
importing = Le nouveau travail attend la fin d’un import.
    .action = Continuez à travailler. Prévenez l’administrateur du site si cela dure des heures.
rebuilding = Le serveur se reconstruit : { $percent } % effectués.
    .card = Le serveur se reconstruit : … effectués.
    .action = Attendez. Cela prend en général quelques minutes.
devices_needed = Il manque { device_count } au serveur.
    .card = Il manque … au serveur.
    .action = Apportez les appareils indiqués sur la page d’état, allumez-les et ouvrez l’application.
server_fault = Ce serveur ne peut pas fonctionner.
    .action = Allumez un autre serveur de secours, et lisez la cause au siège.
connections_refused = Les appareils ne peuvent pas se connecter à ce serveur.
    .action = Vérifiez que le serveur appartient à ce site et que son logiciel est à jour.
standby = Ce serveur est un serveur de secours.
    .action = Rien. Laissez-le allumé.
bootstrapping = Ce nouveau site attend ses premiers appareils.
    .action = Inscrivez 7 appareils, et ouvrez l’application sur chacun.
device_storage_failed = Cet appareil ne peut pas stocker le travail.
    .action = Utilisez un autre appareil pour l’instant. Rapprochez celui-ci du Wi-Fi, et libérez-y de l’espace.
device_blocked = Cet appareil est bloqué : son travail n’est pas enregistré.
    .action = Demandez une nouvelle invitation à l’administrateur du site.
device_stalled = Le travail de cet appareil attend d’être enregistré.
    .action = Rapprochez-le du Wi-Fi, et laissez l’application ouverte.
waiting_for_space = Une photo ou une grosse modification de cet appareil attend de l’espace.
    .action = Utilisez un autre appareil pour l’instant, et prévenez le siège : le site a besoin de plus de stockage.
change_too_large = Cette modification était trop grosse pour cet appareil.
    .action = Réduisez-la, ou saisissez-la sur un appareil qui a plus de stockage.
seal_failing = Le serveur ne peut pas archiver le travail enregistré.
    .action = Laissez le serveur et les appareils allumés, et lisez la cause au siège.
unreadable_writes = Cet appareil n’a pas pu lire { $count ->
        [one] { $count } modification stockée
       *[other] { $count } modifications stockées
    }.
    .card = Cet appareil n’a pas pu lire ….
    .action = Vérifiez ses dernières saisies, et ressaisissez ce qui manque.
ready = Si le serveur tombait en panne cette nuit, le site pourrait se reconstruire.
    .action = Rien.
at_risk = Le site pourrait se reconstruire maintenant, mais peut-être pas cette nuit.
    .action = Faites ce qu’indique la page d’état, en général : laissez plus de tablettes en charge.
rebuild_would_wait = Si le serveur tombait en panne maintenant, la reconstruction devrait attendre.
    .action = { devices_needed.action }
readiness_unknown = On ne sait pas encore si le site pourrait se reconstruire.
    .action = Regardez de nouveau dans une minute.
storage_low = Les appareils vont manquer de stockage.
    .action = Prévenez le siège : le site a besoin de plus d’appareils, ou de plus d’espace libre sur ceux-ci.
backup_failing = La sauvegarde échoue.
    .action = Vérifiez que le disque de sauvegarde est branché et qu’il y reste de l’espace.
backup_missing = Le site n’a pas de sauvegarde.
    .action = Demandez à l’administrateur du site de mettre en place des sauvegardes sur un disque USB.
backup_stale = La sauvegarde est trop ancienne.
    .action = Demandez à l’administrateur du site de faire une sauvegarde.
backup_stopped = Les sauvegardes ont cessé quand ce serveur a pris le relais.
    .action = Branchez le disque de sauvegarde sur ce serveur, et demandez à l’administrateur du site d’activer les sauvegardes.
offsite_copy_failing = La copie du siège n’est pas mise à jour.
    .action = Vérifiez la connexion Internet, et prévenez le siège.
restoring_attachments = Les photos et les fichiers sont encore en cours de restauration.
    .action = Continuez à travailler, et laissez tous les téléphones et tablettes allumés et près du Wi-Fi jusqu’à la fin.
restoring_records = Les enregistrements anciens sont encore en cours de restauration.
    .action = { restoring_attachments.action }
drill_failed = Le dernier exercice de reconstruction a échoué.
    .action = Laissez le serveur allumé, et lisez la cause au siège.
drill_blocked = Trop peu d’appareils étaient présents lors du dernier exercice de reconstruction.
    .action = Laissez plus de tablettes en charge, jour et nuit.
foreign_devices = Certains appareils appartiennent à un autre historique de ce site.
    .action = Ne les réinitialisez pas. Prévenez le siège.
refused_devices = L’application de certains appareils est trop ancienne. Leur travail n’est pas enregistré.
    .action = Mettez leur application à jour, et ne les réinitialisez pas.
forked = Deux groupes d’appareils ont travaillé séparément après une récupération forcée.
    .action = Apportez tous les appareils près du Wi-Fi, puis examinez les conflits dans l’application.
history_missing = Une récupération forcée a laissé de côté une partie de l’historique.
    .action = Si l’un des appareils perdus est retrouvé, allumez-le et ouvrez l’application.
unsalvaged_copy = Un disque ou une sauvegarde contient du travail qui manque au site.
    .action = Gardez ce disque, et prévenez le siège si cela dure.
key_missing = Ce serveur n’a pas la clé des données du site.
    .action = Allumez un autre serveur de secours, et prévenez le siège.
rekey_due = Un serveur révoqué peut encore lire les nouvelles sauvegardes du site.
    .action = Prévenez le siège : il doit remplacer la clé des données du site.
spares_lack_key = Un serveur de secours ne peut pas ouvrir la clé des données du site.
    .action = Demandez au siège un nouvel identifiant pour ce serveur de secours.
spare_faulty = Un serveur de secours ne peut pas prendre le relais.
    .action = Prévenez le siège : le serveur de secours a besoin d’un disque neuf ou plus grand.
rekeying = L’historique passe à une nouvelle clé : { $percent } % effectués.
    .card = L’historique passe à une nouvelle clé : … effectués.
    .action = Rien. Laissez le serveur et les appareils allumés.

## Details of findings

cause = Cause : { $cause }.
last_error = Dernière erreur : { $cause }.
switch_on_spare = Allumez un serveur de secours, et prévenez le siège.
keep_working = Continuez à travailler : chaque appareil garde son nouveau travail et l’envoie plus tard.
time_left = Encore environ { $seconds }.
names_on_phones = La page d’état de chaque téléphone affiche leurs noms.
too_few_devices = Trop peu d’appareils sont connectés au serveur.
sent_after_import = Continuez à travailler : chaque appareil garde son nouveau travail et l’envoie après l’import.
only_small_changes_fit = Il ne reste de la place que pour les petites modifications. Les autres attendent sur leurs appareils.
devices_full = { site_full }
catching_up = Le serveur rattrape son retard : les appareils doivent encore envoyer au moins { change_count }.
change_count = { $count ->
        [one] { $count } modification
       *[other] { $count } modifications
    }
writes_stalled = Le serveur a reçu du travail, mais n’a rien enregistré depuis { $seconds }.
devices_found = Le serveur a trouvé { device_count } pour l’instant.
looking_for_devices = Le serveur cherche les appareils, et en a trouvé { $count }.
first_devices_found = Il lui en faut 7, et il en a trouvé { $count }.
device_count = { $count ->
        [one] { $count } appareil
       *[other] { $count } appareils
    }
other_server_in_charge = Un autre serveur est en service. Celui-ci prend le relais si l’autre s’arrête.
copying_history = Il copie l’historique, pour pouvoir prendre le relais plus vite.
has_history_copy = Il a une copie de l’historique.
rebuild_awaits_space = La reconstruction attend de l’espace. Libérez quelques mégaoctets sur les appareils, ou apportez-en d’autres qui ont de la place.
rebuild_awaits_devices = La reconstruction attend d’autres appareils.
rebuild_failed = La reconstruction a échoué, et le serveur va réessayer : { $cause }.
enrol_any_devices = Inscrivez ou connectez { device_count } de plus. Tout appareil convient, même neuf.
bring_all_listed = Apportez ces appareils à portée du Wi-Fi, allumés et avec l’application ouverte :
bring_any_listed = Apportez { $count } de ces appareils, au choix, à portée du Wi-Fi. Allumez-les et ouvrez l’application :
cannot_name_all = Il ne peut pas tous les nommer. Apportez les appareils du site qui sont éteints ou absents, en commençant par ceux de la dernière équipe.
may_need_others = Il ne sait pas encore si ceux-ci suffiront : apportez aussi tous ceux que vous trouvez.
bring_others_instead = Si l’un d’eux est introuvable, apportez-en le plus possible d’autres.
only_newest_app_counts = Seuls les appareils qui ont la dernière version de l’application comptent : mettez les autres à jour.
wake_phones = { sleeping_phones }.
wake_phones_or_wait = { sleeping_phones }, sinon elle les attendra jusqu’à { $minutes } min.
sleeping_phones = Une reconstruction a besoin de téléphones qui sont en veille : environ { $count ->
        [one] { $count } personne de plus doit
       *[other] { $count } personnes de plus doivent
    } ouvrir l’application
bring_devices = Rapportez ou allumez : { $names }.
connect_devices = Connectez { device_count } de plus.
add_stable_devices = Laissez { $count ->
        [one] { $count } tablette
       *[other] { $count } tablettes
    } de plus en charge, jour et nuit.
await_repair = Laissez les tablettes en charge allumées et libérez-y de l’espace : il leur manque une partie de l’historique.
upgrade_spares = Mettez à jour ces serveurs de secours, trop anciens pour reconstruire le site : { $names }.
await_salvage = Gardez l’ancien disque et la sauvegarde, et vérifiez de nouveau dans une minute.
no_room_for_attachments = Les appareils n’ont plus de place pour les pièces jointes et les grosses valeurs. { -erasure_hint }
no_room_for_records = Les appareils sont pleins : le nouveau travail y reste en attente. { -erasure_hint }
-erasure_hint = `pallas erase` libère l’espace de ce qui ne sert plus.
full_within = Les appareils seront pleins d’ici { $days } jours.
add_storage = Ajoutez { device_count } avec une limite de stockage d’au moins { $cap_mb } Mo chacun, ou donnez { $added_mb } Mo de plus à chaque appareil : relevez sa limite, et libérez autant d’espace sur son disque.
rebuild_time = Une reconstruction prend environ { $seconds }.
keep_devices_on = Laissez tous les téléphones et tablettes allumés et près du Wi-Fi.
left_to_copy = Reste à copier depuis les appareils : { $mb } Mo. Les sauvegardes attendent la fin de la copie.
left_to_copy_with_time = Reste à copier depuis les appareils : { $mb } Mo, environ { $minutes } min. Les sauvegardes attendent la fin de la copie.
parts_left_to_copy = Parties restant à copier depuis les appareils : { $count }. Les sauvegardes attendent la fin de la copie.
request_forced_recovery = Si les appareils ci-dessous sont définitivement perdus, demandez une récupération forcée.
recovered = Modifications récupérées : { $change_count }. Conflits à examiner : { $conflict_count }.
adopt_branch = `pallas restore adopt` montre ceux qui n’ont pas besoin d’examen.
holders_of_rest = Ces appareils détiennent le reste :
update_listed = Ils gardent ce travail. Mettez l’application à jour sur ceux-ci :
report_listed = Ne réinitialisez pas ces appareils. Signalez-les au siège :
seals_failed = Tous les scellements échouent depuis { $seconds } : { $cause }.
key_not_given = Aucun ordre de changement de clé qu’il connaît ne lui donne la clé { $key } : il ne peut donc pas assurer le service.
replace_spare_or_key = Utilisez un autre serveur de secours, ou donnez à celui-ci un nouvel identifiant, ou un nouvel ordre avec `pallas site rekey --apply`.
rekey_awaits_upgrade = Le site a un ordre de changement de clé, qui prendra effet après `pallas site upgrade`.
revoked_key_holders = Ces identifiants révoqués ouvrent encore les nouvelles sauvegardes : { $names }. `pallas revoke`, avec la clé de la flotte, remplace la clé des données.
not_in_rekey_order = Le dernier ordre de changement de clé ne mentionne pas : { $names }. Donnez à chacun un nouvel identifiant, ou révoquez-le.
spare_fault = { $name } signale : { $cause }.
earlier_key_remains = Encore sous une ancienne clé : { $bytes }.
check_backup_space = { backup_failing.action }
move_backup_disk = Branchez le disque de sauvegarde sur ce serveur, et définissez `backup_dir` ou `backup_url` dans sa configuration.
check_backup_disk = Vérifiez le disque de sauvegarde : il est peut-être lent, ou ne répond plus.
run_backup = Lancez `pallas backup`, ou définissez `backup_dir`.
backup_in_future = La dernière sauvegarde est datée du futur : son âge est donc inconnu.
no_backup_for = Il n’y en a pas eu depuis { $seconds }.
offsite_copy_age = Elle date de { $seconds } ; la connexion est peut-être trop lente.
state_of_other_branch = Le disque de ce serveur ou `seed_dir` contient l’état d’une autre branche. `pallas export --offline` permet de le lire.
server_silent = Le serveur ne répond pas.
server_silent_spare_on = Le serveur ne répond pas. Un serveur de secours est allumé, et prend le relais s’il s’est arrêté.
no_server_found = Cet appareil ne trouve aucun serveur. Vérifiez son Wi-Fi. Si d’autres appareils affichent la même chose, allumez le serveur de secours.
free_device_space = Libérez-y de l’espace, ou utilisez un autre appareil.
no_room_for_last_change = Il n’avait pas de place pour la dernière modification.
use_other_device = Utilisez un autre appareil pour l’instant. Celui-ci aura de nouveau de la place une fois son travail enregistré.
device_revoked = Il est révoqué, ou son invitation n’est plus valable.
ask_for_invitation = Demandez une nouvelle invitation. L’appareil garde son travail non envoyé.
attachment_exceeds_space = La pièce jointe « { $name } » de { $record } est trop grosse pour l’espace qui reste sur les appareils du site.
change_exceeds_space = La modification de { $record } est trop grosse pour l’espace qui reste sur les appareils du site.
later_work_follows = Cet appareil la garde, et enregistrera la suite de son travail après elle.
still_uploading = Envoi en cours : { $count ->
        [one] { $count } pièce jointe
       *[other] { $count } pièces jointes
    }.
waiting_on_device = En attente sur cet appareil : { change_count }.
only_on_device = Sans copie sur un autre appareil : { change_count }.
all_copied = Un autre appareil a une copie de chaque modification en attente.
carried_for_others = En dépôt ici pour d’autres appareils : { change_count }.
stores_smaller_changes = L’appareil n’a pas stocké la dernière modification. Il stocke encore les plus petites.
check_latest_entries = Vérifiez ses dernières saisies.

## The language, and its units

language_name = Français
translation_note = Traduit de l’anglais par un modèle d’IA, sans relecture humaine.
list_separator = ,{ " " }
decimal_separator = ,
seconds = { $count ->
        [one] { $count } seconde
       *[other] { $count } secondes
    }
minutes = { $count } minutes
hours = { $count } heures
days = { $count } jours
size = { $number } { $unit ->
        [B] o
        [kB] ko
        [MB] Mo
        [GB] Go
        [TB] To
       *[other] { $unit }
    }

## Status pages

server_title = Site { $site }, serveur { $name }
device_title = Site { $site }, appareil { $name }
page_outdated = Cette page n’est plus à jour. Rechargez-la.
page_age = Âge de cette page :
page_age_unit = s
level_ok = normal
level_warning = avertissement
level_critical = critique
for_engineer = Pour le technicien
this_device = Cet appareil
server_heading = Serveur { $name }
show_all_devices = Afficher tous les appareils
download_report = Télécharger un rapport pour le siège
staff_card = Fiche du personnel : que faire
state = État
state_name = { $state ->
        [bootstrapping] premier démarrage
        [electing] élection
        [restoring] restauration
        [serving] en service
        [standby] en réserve
        [offline] hors ligne
        [online] en ligne
       *[other] { $state }
    }
epoch = Époque
saved_position = Position enregistrée
sealed_position = Position scellée
stored_history = Historique stocké
devices_connected = Appareils connectés
voters_online = Votants en ligne
ensemble_online = Ensemble en ligne
last_backup = Dernière sauvegarde
rebuild_margin = Marge de reconstruction
standbys = Serveurs en réserve
revoked_keys = Clés révoquées
data_key = Clé des données
offsite_copy = Sauvegarde hors site
server_release = Version du serveur
device_releases = Versions des appareils
format_level = Niveau de format
pending_writes = Écritures en attente
outbox_writes = Écritures dans la boîte d’envoi
is_voter = Votant
storage_used = Stockage utilisé
fragments = Fragments
yes = oui
no = non
none = néant
unknown = inconnu
count_of_total = { $count } sur { $total }
size_of_total = { $bytes } sur { $total_bytes }
ago = il y a { $seconds }
ago_in_memory = { ago }, dans la mémoire du serveur, qu’un redémarrage efface
ago_on_server_disk = { ago }, sur le disque du serveur lui-même
as_of = à jour { ago }
not_yet_complete = pas encore complète
to_upload = { $bytes } à envoyer
first_key = la première
key_rewritten = { $key } ; tout l’historique est réécrit
count_on_release = { $count } en { $release }
upgradable_level = { $level } ; voir `pallas site upgrade`
coverage = Couverture
no_sealed_history = Ce serveur ne connaît aucun historique scellé.
coverage_legend = Nombre d’appareils en ligne qui pourraient tomber en panne, en commençant par l’historique le plus ancien, { $count ->
        [one] { $count } bande
       *[other] { $count } bandes
    } par case. En dessous de 0, une reconstruction attend.
background_jobs = Tâches de fond
no_jobs = Aucune.
job = Tâche
job_name = { $kind ->
        [Manifest] Manifeste
        [Seal] Scellement
        [Repair] Réparation
        [Merge] Fusion
        [Drill] Exercice
       *[other] { $kind }
    }
stripes_left = Bandes restantes
building = en préparation
epochs = Époques
restore_point = Point de restauration
started_by = Ouverte par
forced_recovery = récupération forcée
election = élection
devices_heading = Appareils ({ $count } sur { $total })
devices_on_phones = La page d’état de chaque téléphone en donne la liste.
name = Nom
now = État
duties = Rôles
week = 7 j
holds = Stocke
voter = votant
ensemble = ensemble
revoked = révoqué
online = en ligne
online_with_release = en ligne, version { $release }
away = absent depuis { $seconds }
away_at_least = absent depuis au moins { $seconds }
away_at_most = absent depuis au plus { $seconds }

## Staff card

card_title = Le serveur est en panne
card_print = Imprimez cette page, et gardez-la avec le serveur de secours.
card_keep_working = Continuez à travailler. Chaque téléphone garde son nouveau travail et l’envoie plus tard. Ensemble, les téléphones détiennent aussi tout ce qui a été enregistré.
card_step_check = Vérifiez. Ouvrez la page d’état sur deux téléphones. Si un seul affiche « Le travail n’est pas enregistré », vérifiez son Wi-Fi. Si les deux l’affichent, vérifiez que le routeur Wi-Fi et le serveur sont sous tension.
card_step_plug_in = Branchez le serveur de secours : le câble réseau dans le routeur, puis l’alimentation. Allumez-le. Il n’a besoin ni d’écran, ni de clavier, ni de mot de passe.
card_step_keep_on = Laissez les téléphones et les tablettes allumés et à portée du Wi-Fi, surtout les tablettes en charge. La copie de leurs photos peut continuer des heures après la reprise de l’enregistrement.
card_step_watch = Suivez la page d’état sur n’importe quel téléphone :
card_page_says = La page affiche
card_what_to_do = Que faire
card_lost_devices = Si les appareils qu’elle nomme sont définitivement perdus, appelez le siège.
card_never_reset = Ne réinitialisez jamais un téléphone, n’effacez jamais les données de l’application et ne la réinstallez jamais : cela détruit son travail non envoyé.
card_safe_to_restart = Vous pouvez redémarrer le serveur de secours à tout moment, sans risque. Il n’y a pas de risque non plus si l’ancien serveur se rallume.
card_spare_location = Le serveur de secours se trouve
card_status_address = Pour ouvrir la page d’état
card_headquarters = Siège
